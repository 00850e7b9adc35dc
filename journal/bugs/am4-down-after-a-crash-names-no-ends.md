# am4: logs that are cut after a crash and a `down` pass for old

**How it showed.** Two instances of three were killed, the chip was taken down, and their logs were then cut short. `up` ended with 0, and a confirmed write was gone. It takes two bad disks, and is the rest of K6.

**Found by** a model that tested the fixes of disks, clocks and keys.

**Cause.** Only an instance that stopped cleanly named the ends of its logs. And a rollback believed the notes in `stable/` only if it had orphans, of which there are none when all logs are cut at one moment.

**Fix.** `down` syncs the logs of dead instances, reads them back, and names their ends (`wal/ends.go`). A rollback always refuses to end a log before its note, so on one host no `down` is needed.
A note now names its chip too, so that one of an earlier chip in the folder counts for nothing.

**Test.** `TestLogsThatAreCutShortDoNotPassForOld` in test has three more cases.

**Cost.** `down` reads the logs of dead instances twice, and waits 3 s for a disk that hangs. Whoever puts back only `instances/` of a chip that had not stopped cleanly is refused: a backup is the whole folder.
Not mended: on many hosts, two logs that are cut between a crash and the next start or `down`. Only a second sync after each could tell.

**Checked again** at 35489534 with the reproducer of 6d5399bb. `up` refused in 6 runs of 6 with a small image, and in 2 of 4 with Debian's. In the other two a command had its 90 s run out at a load of 500, probably the image's import.
