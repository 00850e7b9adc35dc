# f4: a process that was killed for want of memory while it wrote a file never ended

**How it showed.** A process with a large heap wrote a file until the chip was full. The chip said that it had killed it, and it was still there minutes later.

**Found by** the search for bugs at a93e484.

**Cause.** The write waited for room, the borrower waited for the victim's memory, and the victim could not end before its write did. It was the same if the victim was queued
behind another process's write.

**Fix.** No call waits for a kill through more than a hundred tries, 10 ms apart. They are counted and not timed, so a pause in the pool uses none of them up. The borrower then dismisses the calls that wait: those that fit in the kernel's margin go on, and the others get ENOSPC.
That covers every caller of `AwaitRoom`, wherever the victim is. A process that is dying for another reason now counts as a candidate too, so that no smaller one is killed while it still holds the memory.

**Test.** `TestAFullChipGoesOn/killed_writer_10` (internal/kernel).

The program that first showed it allows the large process 30 s from its start, and on a crowded host it often reports the bug still: 6 runs of 7. Its second writer is on another kernel than the file, and
fills the chip at about 4.5 MB a second, which takes 35 s. Given 150 s, the large process was killed and ended in 4 runs of 4. So it did in 3 of 3 with eight busy loops on four cores, where the two cases took 46 to 63 s together. When it reports the bug there, the chip is not yet full, and `SIGKILL` ends the process. Even on four idle cores its 40,000 writes, a round trip each, take 25 s of the 30.

**Cost.** Such a victim takes a second to end. If one is held up for longer, by a paused kernel on another host, other writes on the full host can get ENOSPC.
