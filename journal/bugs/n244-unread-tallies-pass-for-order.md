# n244: a host that could not read its tallies said that its folder was in order

**How it showed.** Backups were copied over the folders of two hosts, one of which ran. The other, once started, waited as it should. But if the first could not read its file `starts`, the second set its logs aside, as if it were the one bad disk.

**Found by** an independent tester of the operator's tools.

**Cause.** A greeting told only of a mixture that was seen. [n221](n221-start-on-unread-tallies.md) had left that.

**Fix.** A doubt counts as a mixture there. It can only make the other host wait.

**Test.** `TestAHostThatCannotReadItsTalliesDoesNotVouchForItsFolder` in internal/chip.

**Cost.** A host with a mixture waits for as long as another cannot read its tallies.

An independent attack made one host's tally unreadable for a while: a healthy host started meanwhile, and one with a mixture went on once the tally could be read.
