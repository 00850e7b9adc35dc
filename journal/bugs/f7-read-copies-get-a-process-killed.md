# f7: a process was killed for the read copies of its own pages

**How it showed.** Eight threads on eight kernels read one table of 200 MiB, on a chip of 590 MiB, and the process was killed. So was one of 400 MiB that forked while its heap was at another kernel than its root.

**Found by** the search for bugs at a93e484.

**Cause.** Each kernel that reads a private page keeps a copy, and only copies of files were dropped before a kill. A fork took a copy of every page to the root.

**Fix.** Read copies of private pages are dropped too, before a kill for the chip's memory and before one for `--memory`. A wait for a page that was dropped counts as a fight, so threads that
may move are called home if it goes on. A fork whose pages are homed elsewhere, and would not fit in the root's allowance, takes the pages themselves.

**Test.** `TestWhatFitsLives` (internal/kernel): `readers_6`, `readers_2` under a quota, and `fork_afar_9`. `TestCopiesMayBeDroppedAtAnyTime` (internal/kernel/vm) drops copies at random among all the protocols.

**Cost.** Pinned readers whose copies do not fit fetch them again and again. A kill for `--memory` comes one round trip later. After a large fork, the parent's threads fetch their pages back.

**The rest**, which its author **found by** reading: a page's home always keeps the bytes of what others read. So if a fork's child lived on at the root while the parent read its heap at another home, the heap was needed twice, and one of them was killed.
Now a kernel that must make room first asks to own those of its copies that it cannot free, which frees the home's (`OwnLastingCopies`). After a fork, a load no longer takes a page for writing on a guess, since that would part it from the child's for good.
The test is `TestWhatFitsLives/read_after_fork_9`. Such a parent fetches its pages again and again while memory is short, and its first store to a page that it has loaded since the fork takes one more round trip.
