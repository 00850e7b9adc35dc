# e5: a job wrote into the state folder and the store
**Showed:** with either inside `--dir`, a job made a folder of that name, and its files were copied into the real one: a link that `down` wrote through, or host code in the translator's cache.

**Cause:** those folders were left out when taking in, but the copy-back knew nothing of them.

**Found by** the search for bugs at a93e484.

**Fix:** the installer enters no state folder and no store. It knows its own by their inodes, and any other by what it holds (internal/client/limits.go). The job's directory is put beside it,
with a note. A link on the way to them cannot be replaced. A writable folder that is inside one is refused. The states of the store's other chips are not taken in, and the files at the
top of a state folder are opened with no link followed.

**Test:** `TestAJobCannotWriteInTheStateFolderOrTheStore`. **Cost:** three more looks for each directory that a job has changed.

**Later:** a job could still prepare what was not yet Rookery's: a whole state folder or store for a later command to trust, or links in a folder that `up` was then given.
It could replace a `rookery` that lay in its folder, and open the directories above a state folder to all. Now what would make a folder pass for a chip's or a store is put aside (`forges`),
a new state folder may have no link that leads elsewhere (`checkUnplanted`), the program is spared, and those directories keep their modes (`exposes`).
A project that merely had a `chip.json` and a `processes` was refused as a state folder, and no longer is.
**Tests:** those of test/forgery_test.go. **Cost:** a part of a state folder can be linked to another disk only after the first `up`.
