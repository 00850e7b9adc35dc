# pa1: every emulated command had pid 2

**How it showed.** With no chip up, two tests shared `/tmp/x.$$`, and five profiled runs left one file.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** Each command starts a chip, and each chip counted its pids from 2.

**Fix.** Each kernel has a second count for emulated jobs, between 2^22 and 2^28, so that none names a process of the host's. It begins at the first command's pid times the golden ratio. Two commands whose pids differ by up to 1,000 begin at least 100,000 apart, and by up to 32,768 at least 3,000.
A PID namespace lost: it could have given the first process the command's own pid, but every `kill` and `wait` would pay for a translation, and the children would need such a range all the same.

**Test.** `TestEmulatedCommandsHavePIDsOfTheirOwn`.

**Cost.** Four bytes for each thread.

**Left.** Two chips that have each given out more pids than lie between their beginnings can give the same one, as Linux does when its own go round. The host's `kill` does not know these pids.
