# n161: a small heap was taken for files that had swollen, and overwrites were refused

**How it showed.** On a disk of 600 MB one kernel's files had grown until they were refused. On another kernel a process with a heap of 15 MiB then wrote over a file of 60 MiB, with bytes that compressed as well as before.
After 5 MiB every such write failed with `ENOSPC`, with over 300 MB free. Without the heap none did, nor before the fix of [n89](n89-unsaveable-kernel-crawls.md).

**Found by** an independent tester of that fix.

**Cause.** What files take is judged by the size of the chain, which holds the heaps too. And rewritten pages were saved only once the claims for files were short, when beside a heap no checkpoint might fit any more.

**Fix.** As much of the chain as may be heaps does not count as swelling, so long as all that is unsaved still fits beside the other kernels' files, and leaves the logs one and a half times their room.
Rewritten pages are saved as soon as twice as many would not fit (`replica/swelling.go`).

**Test.** `TestAHeapIsNotTakenForSwollenFiles`, in test.

**Cost.** Where a checkpoint only just fits, there are more of them.

**Still open.** With less room than that there is no excuse, and the writes are still refused: beside a heap of 8 MiB on a disk of 200 MB that is full of files, of 15 MiB on one of 400 MB, and of 25 MiB on an empty one of 200 MB.
A wider excuse was tried, which left the logs half their room. It mended most of those, but beside a heap that compresses it let real swelling go on until the kernel crawled, as in n89.
A whole fix needs a chain that knows which of its blocks are files.

**Reproducer.** test/open/n161-overwrites-are-refused.
