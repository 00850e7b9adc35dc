# e4: a forged claim reached the host's files
**Showed:** a job left a link, and a `.rookery-incoming-1` with claims in it. A later `attach` removed and moved files outside the folder, as those told it to.

**Cause:** any file of the right name was believed to be a dead client's claim, and its paths were followed through links.

**Found by** the search for bugs at a93e484.

**Fix:** a claim is believed only of names that begin with its own staging folder's, and each is reached from the open top, one name at a time, with no link followed
(`locate` in internal/client/abandoned.go). So a claim that an archive brings can touch nothing but what came with it, and needs no secret. No job can make, change or
enter a name with one of the two reserved prefixes, at any depth (limits.go). A link of such a name is no longer taken for a staging folder.

**Tests:** `TestAForgedClaimReachesNothing`, `TestALinkWithAReservedNameHidesNothing`, `TestAJobCannotWriteInTheStateFolderOrTheStore`.

**Cost:** what a job makes under a reserved name comes back as `jobNAME.rookery`, with a note.
