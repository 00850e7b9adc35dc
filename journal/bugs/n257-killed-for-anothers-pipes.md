# n257: a process with many open files was killed for another's pipes

**How it showed.** On a disk of 100 MB one process filled 80 pipes with noise. Another, on another kernel, only had `/dev/null` open 600 times. It was killed first, and was said to hold 63 MiB.
Before the fix of [n89b](n89-unsaveable-kernel-crawls.md) only the holder was.

**Found by** an attack on that fix.

**Cause.** What a kernel's pipes hold was divided evenly among all its open files, and processes of every kernel had become candidates.

**Fix.** A pipe or socket that holds 4 KiB or more is charged to those who have it open (`caps.Charges`). Only the rest is divided evenly, such as what is in a socket that nobody has accepted.

**Test.** `TestGuestsCannotMakeAKernelTooLargeToSave/watched-pipes`.

**Cost.** The question that goes to every kernel lists those pipes and sockets.

An independent attack killed, cut off and restarted instances while a kernel looked for the holder of its pipes. Only the holder was killed, within a minute. It also tried dups, and found [n263](n263-a-dup-is-charged-again.md).
