# c6: a first start that was cut short left a chip that was refused for ever

**How it showed.** The first `up` was killed or interrupted before all instances had written their logs. Every later one said that three disks of three were empty.

**Found by** the search for bugs at a93e484.

**Cause.** Only the first process of an instance knew that its empty disk lacked nothing.

**Fix.** A new chip has a mark `unborn/N` for each instance, made before chip.json, on one host or on many. While it is there an empty disk counts as good. The first process to have written its logs removes
it, and syncs that, before it answers anybody (`instance/birth.go`).

**Test.** `TestAFirstStartThatIsCutShort` in test, which also wants an empty disk to be a bad one afterwards.

**Cost.** One sync of a folder for each instance, at the first start of a chip that lasts.
