# ay1: a test of replays lost bytes that had been synced

**Found by** a run of `./test.sh` under load.

**Showed** `TestRandomChangesAreMadeOnceThoughTheChipMissedASync/14` found zeros in the place of two appends.

**Wrong guess** Two files with one inode and one time of birth. Twelve loops of that seed on six cores did not fail.

**Cause** The test's. It plays a loss of power by zeroing the files that were made after the sync that it asked for. But a server also syncs unasked after a second, and its ledger then rightly says that those bytes need no replay.
A pause of three seconds at the 28th change gave the same output.

**Fix** The ledger that the test carries through its reboot has only the sync that was asked for. The seeds and the damage are the same, and all pass with a pause.
A second model showed that this also hid a wrong number that the server had written, so the test now checks that number first.

**Cost** None.
