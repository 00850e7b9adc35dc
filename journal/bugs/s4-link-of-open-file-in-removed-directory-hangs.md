# s4: a link to an open file of a removed directory hung

**Found by** a model that tested live folders at 0b1bbdee.

**Showed** After `rm d/a; rmdir d` on the host, `linkat` of the job's descriptor never returned, and `fstat` still showed one link.

**Cause** A removed directory kept its names on the chip. The file had a link but no path, which gave `ESTALE`, and the call tried again for ever.

**Fix** The gateway knows all the names that a file has in the folder, so none means `ENOENT`. The server reports the whole status of a held file that has left the folder, with its links.

**Later** If the host had only moved the file out of the folder, Linux made the link and the job got `ENOENT`. The server now makes it from its descriptor, as `pastStories` tests.

**Tests** `TestAnOpenFileThatHasLeftItsFolderIsStillTheHosts`, which plays each story on Linux too.

**Cost** None.
