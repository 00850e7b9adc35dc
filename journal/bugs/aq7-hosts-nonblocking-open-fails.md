# aq7: a job could make the host's non-blocking `open` fail

**Found by** a model that tested live folders at 6d5399bb.

**Showed** Beside a job that appends to a file without rest, about one in 1,000 of the host's `open(O_WRONLY|O_NONBLOCK)` of it failed with `EAGAIN`.

**Cause** Before each write and each fetch the server took a lease for an instant, to learn whether the file has another writer. Linux refuses such an open meanwhile.

**Failed attempt** With no lease before an append, the reproducer passed twice of twice. That was not kept: by reading, [s5](s5-append-hides-the-hosts-mapped-stores.md) and [s12](s12-replay-undoes-the-hosts-edit.md) rest on that answer, and both lose the host's bytes in silence.

**Fix** fanotify gives the same answer, and disturbs nobody. Linux adds no mark that would last only until the next write to a file that has a writer, so the removal of that mark fails with `ENOENT` (`hostfile.AskWriters`).
It reads the count that a lease does, so it sees mappings too. It needs no privilege since Linux 5.13, and also answers for other users' files.

**Not chosen** To assume a writer always: a replay would call every file a conflict. To count inotify's opens: Linux merges equal events, and has none for a writer that is older than the watch.
The other calls that read the count, `execve` and fs-verity, refuse writers meanwhile, which is worse.

**Left**
- Where fanotify is refused, as by Docker's filter or beyond the user's 128 groups, the server still takes the lease. A loud `EAGAIN` that the program may retry is better than bytes that are lost in silence.
- Before a job takes the last name of a file that it has open, the server takes a write lease, to learn of readers too. fanotify does not count those. Without that answer, a server that dies in the call would end a sound job with 125.

**Tests** `TestAJobsWritesNeverFailTheHostsNonBlockingOpen`, `TestAskWritersSeesDescriptorsAndMappings`.

**Cost** Two calls of `fanotify_mark` in the place of two of `fcntl`, and one descriptor for the process.
