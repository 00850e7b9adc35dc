# K92: a server that took over from a paused one could not have its locks

**Found by** a model that listed what the documents and the journal admitted at 0b1bbdee.

**Showed** The next server's lock failed with `EAGAIN`, for which the job ends with 125. Three seconds of silence are enough where another stands by.

**Cause** The first still had the lock, and was taken for a program of the host's.

**Fix** A server that has locks shows that on the ledger. The next waits up to 30 seconds for it to wake and let go, and then looks for the host's changes as usual.

**Not chosen** To go on under the paused server's locks: when it wakes, a waiter on the host could have its turn unseen. To wait with no bound: a stopped client or a frozen host would hold up every job in the folder.

**Left** After a longer pause the job still ends with 125.

**Test** `TestALockOutlastsAPausedClientThatIsReplaced`.

**Cost** That wait, and an `open` and a lock more for a folder's first lock.
