# A directory that a lost server had made was not watched by the next

**Showed** In the simulator a job kept seeing a directory of its own as empty, though the host had put a file there.

**Found by** a model that ran `TestTheChipEndsAsTheHostAfterARace` with 2,000 seeds.

**Cause** The server was lost between making the directory and answering. The next answered from the ledger, after the gateway had chosen the directories to list again, and the gateway took the new one as listed.

**Fix** A directory whose making has outlasted a server is listed before its first use.

**Test** `TestADirectoryThatALostServerMadeIsWatchedByTheNext`.

**Cost** One listing in that case.
