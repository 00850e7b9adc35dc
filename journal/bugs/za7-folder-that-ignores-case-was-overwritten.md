# za7: in a folder that ignores case, a job was told that a file is absent, and overwrote it

**Showed** On exFAT, `access("config.h")` gave `ENOENT` beside `Config.h`, and the `open` that followed emptied that.

**Found by** a model that tested live folders at c3ad71be.

**Cause** A name that a listing lacks was absent to the chip. The host then showed it under the new spelling, which became a further entry.

**Fix** The server tries one name of each directory in another case. If the directory folds, the gateway grants no absence in it, and spells each name as it is listed before it looks it up or claims it. The server tells of no other spelling. To ask the host about each absent name lost: a directory has one name on the chip, and would move from spelling to spelling.

**Test** `TestAFolderThatIgnoresCaseDoesSoForAJob`.

**Cost** Three `statx` calls for each directory. In one that folds, each absent name costs a message to the gateway and a pass over the names.

**Left** The chip folds by simple Unicode rules. Where the host equates more, as by normalisation, a lookup gives `ENOENT` and a create `EIO`.
