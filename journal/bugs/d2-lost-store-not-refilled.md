# d2: a host that had lost its store never got the folders back

**How it showed.** Three hosts lost their stores one after another, and a job's folder was gone. A host whose store's folder was missing did not start.

**Found by** the search for bugs at a93e484.

**Cause.** The notes in the state's `trees/` outlived the store, and were believed.

**Fix.** Each host compares its store with its notes, at its start and whenever the store has changed, and fetches what is missing. It is not up meanwhile (see [d1](d1-replace-before-stocked.md)). A store that has gone is made again. A host that finds a file damaged while sending it puts it aside, and so fetches it too.

**Test.** `TestAHostRefillsItsStore`.

**Cost.** The hashes of all noted files are in the host's memory, and are looked up after each job, in at most a twentieth of the time.
