# c5: one disk of an earlier chip replaced all the good ones

**How it showed.** An instance came back with the folder that it had had in an earlier chip. Seconds later the chip held that one's files, and all that it had confirmed was gone.

**Found by** the search for bugs at a93e484.

**Cause.** Logs did not say whose they were. The stranger's epoch was higher, so it forced a recovery and won it.

**Fix.** The head of every log names its chip: by `Birth`, or on several hosts by its first founder. A log of another is not read any further, not even for its fence. Its disk counts as bad (`another chip's`),
and its files stay until the seat has caught up. `salvage` and `replay` pass it over too.

A chip that was put back whole to a backup has the same name, and uses the same epochs again. One disk of the history that was given up then won a recovery, or passed its checkpoint off as committed.
So each log also has its lineage: the epochs that it knows of, each with its round's random number and its first index (`replica/lineage.go`). A recovery passes over a log that has parted ways with most of the others, and refuses if it cannot tell which is the chip's.
A seat that is welcomed gives up its log if it knows an epoch that its leader does not, or has a checkpoint from beyond where its epoch ended. A log that is merely ahead of the others still wins: they may be old copies.

**Test.** `TestADiskOfAnotherChipIsNotBelieved` in internal/sim, and `TestADiskOfAnEarlierChip` in test. For the backup, `TestADiskOfAHistoryThatWasGivenUpIsNotBelieved` in internal/sim, and
`-forks` in spec/recovery, which has no checkpoints.

**Cost.** The formats of logs, reports, orders and welcomes have changed. A log's head grows by about 14 bytes with each recovery. It remembers 256, so a fork that is older than that cannot be told.
