# s27: a directory that had left its folder kept its old parent

**Found by** the model that followed up this lead: a job in `d/e` gets `ENOENT` for every name once the host has moved `d` out of the folder.

**Showed** `touch ../new` there made the file in the old parent, with status 0. Once a rescued file was called `.-2`.

**Cause** The gateway took the directory for a removed one, which keeps its `..` on Linux. The refuge named a file with no path after the top.

**Fix** If the server finds the directory outside the folder, `..` gives `ENOENT`, as in a bind mount. Such a rescued file is called `nameless`.

**Undone** The `ENOENT` of the lead itself is meant. It was first taken for a bug: the server kept a descriptor of the directory, paths could begin there, and 250 random stories came out as on Linux but for one rename.
But a job then makes and removes files outside its folders, which `TestAJobReachesNothingOutsideItsFolders` forbids.

**Tests** `TestADirectoryThatHasLeftDoesNotKeepItsOldParent`.

**Cost** None.
