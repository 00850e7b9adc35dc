# n42: a read-only directory stayed writable after `attach`

**How it showed.** A job wrote in a directory of mode 555, and its client was killed in the copy-back. After `attach` the mode was 755. **Found by** a tester of the clients.

**Cause.** A client opens such a directory while it works there, and the mode to put back was only in its memory. The next took 755 for the host's wish.

**Fix.** `Done` says whether an earlier client has had all the files. If so, a directory that has just the mode which such a client would have given it gets the one that it was taken in with.

**Test.** `TestTheModeOfADirectory`, in internal/client. **Cost.** A new field in `Done`.
