# dj1: an overwrite that swells nothing can get ENOSPC after a pause

**How it showed.** `TestAHeapIsNotTakenForSwollenFiles` fills a disk of 900 MB, takes a heap of 32 MiB, and writes over a file what compresses as well as before.
With stalls one such write failed in 2 runs of 11, and in 4 of 24 with a trace of `judgeWrites`.

**Found by** `./test.sh hunt -with stall`.

**A wrong guess** was that a seat which lags keeps old chunks. In all four failures the backups were owed nothing when the write was refused. The trace showed three other things.

| runs | what the leader did |
|---|---|
| 2 | It lost sight of a checkpoint's chunks while that was synced: the engine's count was reset, and the log's base was still the old one. So it saw 56 MiB of chunks where there were 185, claimed nothing for the backups' copies, and let files grow until no checkpoint fitted beside the heap. The same dip was taken for what files had at the margin, and its end for 40 MiB of swelling. That refused rewrites in two more runs, at a moment when the guest made none |
| 1 | It held rewrites for 2 MiB of pages that had been in a chunk. Those count as new, not as rewritten, and were just under a 32nd of the files. So it ordered no checkpoint, though one fitted and would have cleared them, and refused after 2.5 s |
| 1 | See "The third cause" |

**Fix.** A checkpoint's new chunks count, and are claimed for, until the log has been truncated behind it (`saver.syncingChunks`).
While rewrites are held, any bytes that no checkpoint has measured are worth one that fits (`couldSaveFiles`).

**Test.** `TestChunksCountWhileTheirCheckpointIsSynced` and `TestRewritesThatAreHeldGetTheirCheckpoint`, in replica. With the fix and the trace, 36 runs of 36 passed with stalls. Without the trace, and beside simulations for the first minute, 3 of 48 failed as before.
Those three were not traced, so it is not known that they are the open case. 3 of 84 against 6 of 35 is a gain, and no cure.
The two changes were not hunted apart. The most that chunks took of a seat fell from 185 MiB to 177.

**Cost.** Files no longer grow into room that the backups need, so a disk is full a few MiB sooner. No format changes.

**The third cause.** In the fourth traced failure seats dropped old chains while 15 MiB of rewrites were unmeasured, so there was room for a moment, and `atMargin` rose by those bytes.
A checkpoint then showed that they took next to nothing, but `atMargin` stayed. So 20 MiB more were let through at once, for which no checkpoint fitted beside the heap, and the next write was refused.
Neither change is aimed at that. To lower `atMargin` whenever files shrink would refuse to write again what has been removed, and was not tried.
Instead a page that takes the place of a stored one now counts as rewritten, and is measured as `vm/packing.go` measures the others ([n161](n161-heap-is-taken-for-swollen-files.md)). So `atMargin` no longer rises by bytes that are not there.
The test is `TestAStoredPageThatIsWrittenOverCountsForWhatItTakes`, in vm. With stalls, 0 of 72 runs have failed since, where 3 of 84 had.
