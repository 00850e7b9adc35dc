# s26: an open made its file and then failed

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Showed** The host moved each new file out of a spool at once. About one `open(O_CREAT)` in twelve failed with `ENOENT`, and left an empty file.

**Cause** The server made the file, closed it, and opened it again by name. The first guess had been a race in the gateway.

**Fix** The server keeps the descriptor that made the file, and holds it for the open. Anything else that it has made counts as made, though the host has taken it away.

**Tests** `TestTheHostTakesEachNewFileAwayAtOnce`, `TestAFileThatAnOpenMakesIsHeldFromTheStart`, and the model `spec/opens`.

**Cost** None.
