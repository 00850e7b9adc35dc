# e5: a job wrote into the state folder and the store
**Showed:** with either inside `--dir`, a job made a folder of that name, and its files were copied into the real one: a link that `down` wrote through, or host code in the translator's cache.

**Cause:** those folders were left out when taking in, but the copy-back knew nothing of them.

**Fix:** the installer enters no state folder and no store. It knows its own by their inodes, and any other by what it holds (internal/client/limits.go). The job's directory is put beside it,
with a note. A link on the way to them cannot be replaced. A writable folder that is inside one is refused. The states of the store's other chips are not taken in, and the files at the
top of a state folder are opened with no link followed.

**Test:** `TestAJobCannotWriteInTheStateFolderOrTheStore`. **Cost:** three more looks for each directory that a job has changed.
