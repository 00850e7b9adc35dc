# an2: a job had another client's mounts

**Found by** a model that went through what a folder's server takes from its own client, on 0b1bbdee.

**Showed** Two clients in different mount namespaces named one directory. The second's job wrote through a read-only mount, or saw the files under its own mount or those of the first's. If the first job had ended, the second could neither list a subdirectory nor write.

**Cause** The server kept the first client's descriptor, or took a new one and kept the old mount's id. The chip's cache kept what the first mount had allowed.

**Fix** Only in part: a lingering server takes the mount's id with the new descriptor. The rest is [open](../../test/open/an2-job-has-another-clients-mounts/README.md), also for a mount that is made later (ao3).

**Failed** Other accounts for clients whose mounts differ. A model that tried to break that found one job's overlapping folders in two trees, with stale reads (ao2), so it was undone.

**Tests** `TestAFolderThatLingersTakesAnotherClientsMount`.
