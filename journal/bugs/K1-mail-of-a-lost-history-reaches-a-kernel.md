# K1: a kernel with two old disks was given mail of the history that it had lost

**How it showed.** Two of kernel 0's three disks were put back to copies while the third was down. In two runs of five it halted on a nil pointer, and not with "history is lost".

**Found by** a model that tested the fixes of disks, clocks and keys.

**Cause.** The batch that showed the loss also had an answer to a lost question. Both went into one window, and the claim was tested only after the kernel had run that. So it might as well have taken the answer for that to a later question.

**Fix.** A window takes no mail while a peer's claim stands, or a channel has forked (`post.isDisputed`).

**Test.** `TestNoMachineIsGivenMailOfALostHistory` in internal/replication/sim.

**Cost.** At most one more window at a take-over.
