# n161: a small heap was taken for files that had swollen, and overwrites were refused

**How it showed.** On a disk of 600 MB one kernel's files had grown until they were refused. On another kernel a process with a heap of 15 MiB then wrote over a file of 60 MiB, with bytes that compressed as well as before.
After 5 MiB every such write failed with `ENOSPC`, with over 300 MB free. Without the heap none did, nor before the fix of [n89](n89-unsaveable-kernel-crawls.md).

**Found by** an independent tester of that fix.

**Cause.** What files take is judged by the size of the chain, which holds the heaps too. And rewritten pages were saved only once the claims for files were short, when beside a heap no checkpoint might fit any more.

**Fix.** As much of the chain as may be heaps does not count as swelling, so long as all that is unsaved still fits beside the other kernels' files, and leaves the logs one and a half times their room.
Rewritten pages are saved as soon as twice as many would not fit (`replica/swelling.go`).

**Test.** `TestAHeapIsNotTakenForSwollenFiles`, in test.

**Cost.** Where a checkpoint only just fits, there are more of them.

## With less room
**How it showed.** The writes were still refused beside a heap of 8 MiB on a disk of 200 MB that is full of files, and of 15 MiB on one of 400 MB.
A wider excuse was tried, which left the logs half their room. Beside a heap that compresses it let real swelling go on until the kernel crawled, as in n89.

**Fix.** A machine now says which blocks of a checkpoint are heaps, and what they take is not counted as files (`machine.HeapSaver`).

**Test.** `TestAHeapIsKnownFromFilesOnAFullDisk`, in test.

**Cost.** A checkpoint looks up each page of a heap once more. No format changes.

**What was left.** That did not mend the cases in which the heap leaves no room for another checkpoint: 15 MiB on a full disk of 200 MB, 40 MiB on one of 400 MB, and 25 MiB on an empty one of 200 MB.
Only a checkpoint can show that rewritten pages have not swollen, and it is admitted only if it would fit though none compressed. So they are refused, which is the safe side.
To compress each page before and after every write would show it too, and was not tried.
Stores through a mapping are measured so, but get only 256 KiB for a file in those cases. Beside the heap of 25 MiB, a guest that filled in a mapped file of 3 MiB as a linker does died of `SIGBUS`. It ran before stores were counted at all (n89).

**Fix of that.** Where writes are slowed, each page that has been written over is compressed once within a window or so, and counts for what it then takes (`vm/packing.go`). To compress it before the write too was not needed.
Both reproducers then passed three runs of three. The tests are `TestOverwritesNeedNoRoomForACheckpoint` and `TestAFileIsFilledInAfterStoresThatCompress`. Noise over noise still counts in full.

An independent attack on the last fix ran its tests under load, and found only that stores were refused likewise ([n256](n256-harmless-store-gets-sigbus.md)).
