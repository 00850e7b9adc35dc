# ya5: a job that had `/var/tmp` read the servers' ledgers

**Showed** It found there what another job had written in a private folder.

**Found by** a model that tested live folders at c3ad71be.

**Cause** The ledgers' folder was not among Rookery's own.

**Fix** A directory named `rookery-ledgers-UID` is hidden, and no job can make that name. It goes by the name, so it holds for all users, and for a folder that is made while the job runs.

**Test** `TestAJobSeesNoLedgers`.

**Cost** None.
