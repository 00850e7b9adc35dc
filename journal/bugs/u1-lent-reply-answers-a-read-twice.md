# u1: a lent reply answered a read twice

**How it showed.** A client read a reply of several writes from a pipe that was changing kernels, and its kernel halted.

**Found by** a model that tested the kernel and the core at 0b1bbdee.

**Cause.** The borrower takes any loan for the answer to its pending read, which is right only if the two have crossed. A read that had been relayed had not: its answer was on the way round, and the loan overtook that.

**Fix.** A kernel lends nothing through a capability while it relays a borrowing read for it. That is in `lendAll`, which replies, turns and polls all go through.

Deleting `reply.go` would not have done, since `lend` and `ReadyFor` race in the same way. The first four seeds of the simulation missed the bug; the twenty-fifth met it.

**Test.** `spec/readahead` has the relay, and finds the bug in 10 steps. `TestCrossings/moved` runs it in the simulator, where the planted `LendWhileRelaying` is found, and `TestGuests/moved` on real processes.

**Cost.** None that can be measured.
