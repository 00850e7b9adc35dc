# ac6: carried changes were made by each collector

**How it showed.** Two carried jobs of one folder, collected through two hosts, each made all its changes.

**Found by** a model that tested the operator's tools at 0b1bbdee.

**Cause.** That of t5.

**Fix.** That of t5.

**Test.** `TestCarriedChangesAreMadeOnce`, where the record crosses state folders.

**Cost.** As for t5.
