# N16: logs that were cut after a crash passed for torn

**How it showed.** Of three hosts, one had missed a new volume. The other two were killed, and their logs were cut short before that entry. `up` ended with 0, and the volume was gone. It is the rest of K6 and am4.

**Found by** a model that listed the limits of 0.4.0.

**Cause.** Only a clean stop, or `down`, named the end of a log.

**Fix.** K6 held that only a second sync after each could tell. That was wrong. On many hosts every record is already written over blanks that have been synced. Those now go on for a whole sector past the record (`wal/blank.go`).
So no crash leaves a log with no blanks after its last whole record, or with zeros where the next would begin. Such a log is corrupt, and two of them are refused.
A journal's segment also says that another follows it, once that has a record. Otherwise the last could be cut to nothing, or removed.

**Test.** `TestLogsOfHostsThatAreCutAfterACrashDoNotPassForOld` in test. `TestALogThatIsCutAfterACrashIsDoubted` and `TestALogThatIsTornIsBelieved` in wal.

**Cost.** A byte in each label and record of a journal, up to 1 KiB for each file, and three syncs for each segment, which is 16 MiB on an ample disk. None for a commit.

**Not mended.** With `durability = "crash"` nothing is synced, and logs have no blanks. On one host with `power`, a rollback tells by the notes in `stable/`.
