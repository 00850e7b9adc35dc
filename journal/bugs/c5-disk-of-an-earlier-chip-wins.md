# c5: one disk of an earlier chip replaced all the good ones

**How it showed.** An instance came back with the folder that it had had in an earlier chip. Seconds later the chip held that one's files, and all that it had confirmed was gone.

**Cause.** Logs did not say whose they were. The stranger's epoch was higher, so it forced a recovery and won it.

**Fix.** The head of every log names its chip: by `Birth`, or on several hosts by its first founder. A log of another is not read any further, not even for its fence. Its disk counts as bad (`another chip's`),
and its files stay until the seat has caught up. `salvage` and `replay` pass it over too.
A chip that was put back whole to a backup is still the same chip: a disk from the history that was given up is then a disk that is not its own, and cannot be told.

**Test.** `TestADiskOfAnotherChipIsNotBelieved` in internal/sim, and `TestADiskOfAnEarlierChip` in test.

**Cost.** The format of a log's head has changed.
