# af10: a new mapping of stdin showed old bytes

**How it showed.** The job mapped stdin, wrote to the file by name, and mapped it again. 0b1bbdee had it.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** The copy that mappings show was filled once.

**Fix.** It is filled again for each mapping, once the job may have changed the file.

**Left, by reading.** A mapping that was made before the write shows it only once another is made. Nobody tells the job of a change, since the file need not be in a folder.

**Test.** `TestAStdinFileUnderExecIsAFile`.

**Cost.** The first mapping after each change fetches the whole file.
