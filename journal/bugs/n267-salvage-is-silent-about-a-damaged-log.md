# n267: `salvage` ended with 0 though every copy of a log was damaged midway

**How it showed.** A job wrote 30 versions of a file. One bit was flipped in the middle of each copy of its kernel's log. `salvage` gave version 21 and ended with 0, with only the warning that it always gives.

**Found by** a tester.

**Cause.** A log is read up to its first bad record. Salvage replayed that part to its end, and did not look at the doubt that the reading had left.

**Fix.** If the log that is used is corrupt, or is from a keeper's journal that is, and no sound copy goes as far, the kernel is named and the status is 1.
A sound copy that merely lags cannot be told from one that is complete, so the general warning stays.

**Test.** `TestSalvageSaysThatALogEndsInDamage` in test.

**Cost.** Salvage reads each log and checkpoint twice. The status can be 1 though the damage held nothing of a job's.

An independent attack ran `salvage` on a busy chip, after kills of all its processes, and with the last record of the logs and journals cut short, with and without keepers. The status was always 0.
