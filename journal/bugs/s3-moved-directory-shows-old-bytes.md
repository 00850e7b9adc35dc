# s3: a moved directory showed old names and bytes

**Found by** a model that tested live folders at 0b1bbdee.

**Showed** The host did `mv util lib/`, where the job had not listed `lib`, and edited `lib/util/a.c`. Seconds later the job read the old bytes.

**Cause** The server looked for the directory at its old path. The look failed with `ESTALE`, and that told the chip nothing. When the directory turned up again, its old listing counted as current.

**Fix** Every look that fails is reported, and the chip lists that directory again before any job uses it.

**Tests** `TestALookThatFailsIsReported`, `TestAMovedDirectoryIsListedAgainBeforeItIsUsed`.

**Cost** One listing for each moved directory.
