# K6: logs that were cut short lost confirmed work in silence

**How it showed.** One seat had missed a write. The chip was taken down, and the logs of the other two lost their ends. `up` ended with 0, and the write was gone.

**Found by** a model that listed the limits in the documents and the journal of 0b1bbdee.

**Cause.** Nothing outside a log said how long it was, so a short one looked torn.

**Fix.** A process that stops leaves an empty file, whose name says how far its log or journal is synced (`wal/ends.go`). One that ends sooner is corrupt, and two such disks are refused.
The length is in the name, so that it outlasts whatever cuts or zeroes every file of a disk.

**Test.** `TestLogsThatAreCutShortDoNotPassForOld` in test.

**Cost.** One file for each instance at a stop. Not mended: a log that is cut between a crash and the next start. That disk is just as a crash a moment earlier would have left it, unless every sync is followed by a second one, of another file.
