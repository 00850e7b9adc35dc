# an2: a job had another client's mounts

**Found by** a model that went through what a folder's server takes from its own client, on 0b1bbdee.

**Showed** Two clients in different mount namespaces named one directory. The second's job wrote through a read-only mount, or saw the files under its own mount or those of the first's. If the first job had ended, the second could neither list a subdirectory nor write.

**Cause** The server kept the first client's descriptor, or took a new one and kept the old mount's id. The chip's cache kept what the first mount had allowed.

**Fix** Jobs share a folder only if they reach it by one mount, or by mounts that have no other beneath it. Read-only mounts have accounts of their own. See [the design](../which-folder-a-job-gets.md).

**Left** From reading: mounts are not compared between a folder and another that lies in it, nor for `attach`.

**Tests** `TestAJobHasItsOwnClientsMounts`.

**Cost** Jobs whose mounts differ see each other's changes as they see the host's.
