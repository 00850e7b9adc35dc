# n135: `sysinfo` gave the figures of one kernel to a caller that changed its mind

**How it showed.** A function called `sysinfo`, and returned the count of processes if a flag was set. A signal handler or another thread set the flag. Up to half of the counts were 1 or 2, with 21 processes on the chip.

**Found by** a tester of the fix of [k26](k26-old-bytes-and-old-figures.md), which had caused it.

**Cause.** The kernel followed the caller's next instructions on a copy of its registers, saw them pop the buffer unread, and asked no other kernel. Then the core ran them again, and by that time the flag had changed.

**Fix.** They are run only once. If they pop the buffer unread, the thread goes on from the registers that they have left (`syscalls.Sequel`). They only load, and all in one step, so memory stays sequentially consistent.
They are counted, and need the right to execute, as on the core. A process that has a debugger always asks every kernel.

**Test.** `sysinfo_is_right_for_a_caller_that_changes_its_mind`, in guest/tests/answers.c. It was slow in the simulator until [n179](n179-sysinfo-is-nearly-free-in-ticks.md).

**Cost.** Those instructions, some dozens for each such call, are never a profile's sample.
