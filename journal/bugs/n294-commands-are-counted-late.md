# n294: long command lines could still take a host past its memory

**How it showed.** On busy cores `TestLongCommandsFitInASmallHost` failed in 5 runs of 75: the instances took up to 587 MiB of a host of 512. The guest had made up to 22 processes where 14 fit.

**Found by** a tester, who ran the tests over and over to find those that fail now and then.

**Cause.** The fix of [n215](n215-commands-are-not-paid-for.md) charged a kernel for its commands only after each window, and one window has time for many execs.
Nor did four times a command's size always cover its copies: with 14 processes they came to five times and more.

**Fix.** A command is charged as soon as it is held, as an inode is, so a kernel that it overdraws holds its threads back. It counts as six times its size.
Under the same load the instances then took 257 to 331 MiB in 60 runs, and the guest made 10 processes in each.

**Test.** `TestCommandsAreCountedAsTheyCome` (internal/kernel). `TestLongCommandsFitInASmallHost` is as it was.

**Cost.** A third fewer very long commands fit in a host.

An independent attack found the charge given back after failed execs, kills, moves and 12 faults. On a host of 256 MiB, `xargs -P48` with full command lines still runs; `-P64` ran before, and now is told that memory has run out.
