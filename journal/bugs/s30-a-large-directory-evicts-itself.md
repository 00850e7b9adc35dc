# s30: a large directory evicted itself

**Found by** a model that played random stories of calls with the gateway's cache cut down to one file. It was not shown with the real bound of 32,768.

**Showed** An `open` of a file that was there failed with `ESTALE`.

**Cause** A directory had a place in the queue for each listing that had added to it. So its unpacking could evict it again, before each of the call's 1,000 tries.

**Fix** It has one place. An evicted file now also keeps a time after 2262, which it lost, by reading.

**Tests** `TestALargeDirectoryDoesNotEvictItself`.

**Cost** A pass over that queue for each listing that adds files.
