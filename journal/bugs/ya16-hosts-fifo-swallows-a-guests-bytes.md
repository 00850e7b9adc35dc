# ya16: a FIFO of the host's opened as another

**How it showed.** A guest read its own byte back, and the host's stayed unread.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** Each open made or joined a pipe of the chip's.

**Fix.** Under `rookery riscv64` the client opens it, and it is then like an inherited pipe. That holds for one that the job has made too, since a guest's make may name its jobserver to the host's compiler.
A close ends the client's polls first, or the FIFO would keep that end for 50 ms.

**Test.** `TestAFIFOIsTheHostsOwn`.

**Cost.** Each call is a round trip, even between two guests ([the decision](../descriptors-of-the-hosts-programs.md)). A seed may not repeat such a run, which the job says.

It caused oc2, oc3 and oc4.
