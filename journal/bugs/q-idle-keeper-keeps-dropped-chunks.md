# A removed volume gave its room back minutes late

**How it showed.** After `volume remove` of 1,000 MiB on a busy host, each of two keepers kept about 290 MiB of chunks for over 90 s.

**Found by** a model that tested volumes at 0b1bbdee.

**Cause.** A backup may remove chunks only after the sync that covers its new checkpoint. The end of that sync did not wake the seat. If the sync was slow and the kernel idle, the next scrub did, which waits a second for each 2 MiB that it last read.

**Fix.** The end of a sync wakes each seat that has chunks to remove (`replica/sync.go`).

**Test.** `TestAnIdleBackupRemovesTheChunksThatWereDropped` in the simulator. It passed without the fix until its syncs were slow and its client had left, and so did real runs with 120 MiB.

**Cost.** None.
