# an2: a job had another client's mounts

**Found by** a model that went through what a folder's server takes from its own client, on 0b1bbdee.

**Showed** Two clients in different mount namespaces named one directory. The second's job wrote through a read-only mount, or saw the files under its own mount or those of the first's. If the first job had ended, the second could neither list a subdirectory nor write.

**Cause** The server kept the first client's descriptor, or took a new one and kept the old mount's id. The chip's cache kept what the first mount had allowed.

**Fix** Each job brings its client's view of the folder's mounts, and each server tells the chip of its own whenever that changes. A job whose view is read-only gets a read-only mount.
One that the server's view cannot serve is refused before it starts, and one that loses that later gets 125. A `folder_server` is sent the client's `mountinfo` with the folder, so it follows and keeps the mounts of that namespace,
and after a restart it does not take the folder up through others. A server that only lingers makes way. See [the design](../which-folder-a-job-gets.md#mounts-and-limits).

**Second fix** No server saw a mount that only the job's own namespace got later. The client now follows its mounts, and the chip tells it at the end which folders were served through others. Both together give 125.

**Left** Nobody follows the mounts of a job while it has no client, and the client misses one that has gone again before it wakes. Two folders that only overlap are not compared: one try gave each job its own mounts.

**Cost** Both ends read `mountinfo` for each job, and at each change of it. A client has a thread and three descriptors for that. A namespace lasts while a job has a folder from it. A refusal takes 3 seconds.

**Failed** Other accounts for clients whose mounts differ. A model that tried to break that found one job's overlapping folders in two trees, with stale reads (ao2), so it was undone.

**Tests** `TestAJobHasItsOwnClientsMountsOrIsRefused`, `TestAFolderThatLingersTakesAnotherClientsMount`.
