# va2: a host's program lost the rest of the command's stdin

**How it showed.** In `seq 100000 | { rookery riscv64 bash -c 'read; ./tool'; cat; }`, `cat` lacked 13,000 lines.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** Once a guest had read a byte, the program got a relay, which took from the host's pipe and put back only on the chip.

**Fix.** The client is told how far the job has read, and the program gets the client's own descriptor. To the job it is then one more reader of that pipe. If the chip has bytes that the pipe no longer has, they are lent.

**Test.** `TestAHostsProgramSharesItsDescriptorsAsUnderQemu`, "the rest of the job's stdin".

**Cost.** From then on each read of stdin waits for the client.

**Left.** Bytes that a failed `splice` has put back are still only a note, or none if the job reads alone.
