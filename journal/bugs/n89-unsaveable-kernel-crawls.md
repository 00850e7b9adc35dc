# n89: a kernel that is too large for its disk, with no process to blame, takes its mail at a crawl

**How it showed.** On a disk of 500 MB a guest wrote a file of 400 MB that compresses well, and then wrote noise over it. A later job on that kernel did not get 200 MB of input in a minute.
So it is with 180 MB in message queues, semaphores, or the sockets of a tiny process, on a disk of 200 MB. **Found by** a tester of the operator's tools, and repeated by another.

**Cause.** No checkpoint fits, so the log cannot be cut, and the kernel's mail is slowed down to spare the disk. There were four ways to get there.
- Only what makes files longer was refused for want of disk, and not what is written over them.
- Even that was refused only from the next window on, and one window is long enough to write 40 MB. On a disk of 100 MB a plain, fast writer was enough.
- Queued messages and semaphores were not counted at all.
- Only processes with memory of their own were killed.

**Fix.**
- Pages that are written over count as new until a checkpoint shows what they take. A margin past the point at which files may no longer grow, such writes wait for that checkpoint, and then fail with `ENOSPC`, as on btrfs (`replica/swelling.go`).
  Files that did not compress, or that still do, can be written over as before, unless heaps take much of the room ([n161](n161-heap-is-taken-for-swollen-files.md)).
- Where the disk has less than about 1.5 GB to spare, a window lets files grow by 1 MiB, and as much be written over.
- Queued messages and semaphores count as files (`ipc/lasting.go`). Beyond 256 KiB on a kernel they are refused with `ENOMEM` when those are.
- What pipes and sockets hold counts for the processes that have them open, when one is to be killed for want of disk.

**Test.** `TestGuestsCannotMakeAKernelTooLargeToSave`, in test.

**Cost.** On such a disk writes to a kernel's files pause for a millisecond after each MiB, and each window has three bytes more. A window's word on the disk has new values.

## Stores through a mapping
**How it showed.** On a disk of 100 MB a guest stored noise over a mapped file of 80 MiB that had compressed well. Its kernel then crawled likewise. So it was with a System V segment.

**Cause.** The core stores with no step of the kernel, so nothing held it back.

**Fix.** While windows slow writes, the first store to each page of a file or a segment faults, and counts as a write over it. It waits where that would, and gets `SIGBUS` where that would fail, as on btrfs. The job is told why.
A window says when a checkpoint is to follow, and all pages then count anew. Stores that swell nothing are let through since [n256](n256-harmless-store-gets-sigbus.md) (`vm/disk.go`).

**Test.** `TestGuestsCannotMakeAKernelTooLargeToSave/stores` and `/segment`.

**Cost.** Where the disk has less than about 1.5 GB to spare, each page that is stored to faults once after each checkpoint, which moves its file's time as writeback does on Linux, and a window admits 256 such pages.
A window's word on the disk has one more bit, and a checkpoint has the tallies.

## n89b: pipes that only other kernels have open
**How it showed.** A process left 80 MiB of noise in pipes on one kernel, and moved to another. On a disk of 100 MB the first crawled. So did one whose process held as much in shared anonymous memory.

**Cause.** A kernel looked for a victim only among its own processes, and did not count their shared memory.

**Fix.** If more of its pipes and sockets is held from elsewhere than any process here holds, it asks every kernel, and the largest holder is killed wherever it runs. Shared anonymous memory counts for a process that maps it (`kernel/relieve.go`).

**Test.** `TestGuestsCannotMakeAKernelTooLargeToSave/far-pipes` and `/anonymous`.

**Cost.** There are three new kinds of message. Their answers are slowed like all mail, so the kernel can crawl for a minute first, and no such process is killed while some kernel does not answer.

An independent attack tried mapped writers beside heaps, full disks and each other, reads into mappings, and bystanders with many open files. It found [n256](n256-harmless-store-gets-sigbus.md) and [n257](n257-killed-for-anothers-pipes.md).
