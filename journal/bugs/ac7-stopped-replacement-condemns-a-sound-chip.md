# ac7: a stopped replacement condemned a sound chip

**How it showed.** A replacement host with `--from` among its flags was stopped before it was ready. From then on it said that the chip was half restored.

**Found by** a model that tested the operator's tools at 0b1bbdee.

**Cause.** The mark `restoring` was written before the host knew whether it would import.

**Fix.** It is written as the import begins, and removed before any host is told that the chip is filled.

**Test.** `TestAReplacementHostPassesOverItsArchive`.

**Cost.** None.
