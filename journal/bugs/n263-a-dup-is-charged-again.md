# n263: a process was charged for a pipe once for each dup, and killed for another's pipes

**How it showed.** On a disk of 100 MB one process filled 320 pipes with 80 MiB of noise. Another had one pipe of 1 MiB, and 300 dups of it. It was killed first, and was said to hold 152 MiB.
Before the fixes of [n89b](n89-unsaveable-kernel-crawls.md) and [n257](n257-killed-for-anothers-pipes.md) the holder was.

**Found by** an attack on the fix of n257.

**Cause.** A pipe's charge was added for each descriptor.

**Fix.** It is added once for each open file of a process (`caps.Charges`).

**Test.** `TestAnOpenFileIsChargedOnceHoweverManyDescriptorsItHas`, in internal/kernel/caps.

**Cost.** None.

An independent attack ran the case again, where the holder was killed, and found nothing more.
