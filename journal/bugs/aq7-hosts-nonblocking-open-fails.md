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

## Why the lease stays
It has [a reproducer](../../test/open/aq7-a-lease-fails-the-hosts-open), which refuses `fanotify_mark` to the server. Take the server just before a job's append, in three histories:

| the host | what is right |
|---|---|
| A: is about to open the file with `O_NONBLOCK` | The open succeeds, so there must be no lease |
| B: has had the file mapped since before the server watched it, and stores into a page that is dirty already. Then the machine loses power | The replay keeps the host's bytes, as a conflict |
| C: has no such program, and the machine loses power | The replay mends the file, with status 0 |

Such a store moves no time and makes no event, and `/proc` need not show the program. Without fanotify, the calls that read Linux's count of writers are a lease, `execve` and fs-verity, and each refuses a writer meanwhile.
So until it takes a lease, the server sees the same in all three. With one, A fails. With none, it gives B and C one answer, and after the loss of power the disk cannot tell them apart ([s12](s12-replay-undoes-the-hosts-edit.md)): either bytes are lost in silence, or a fault costs a sound job its status.
The lease before a removal is the same with a reader in B and a killed server, and there fanotify does not help. The host's program gets an error that it asked to be given, and that any program with a lease can cause.

**Tried again, and undone.** To take no lease, and assume a writer. With fanotify refused, nine tests of the server had failed when the run ended. Among them were plain conflicts and the merging of writes to different bytes, and no file could be retained. Every job in a container would pay that.
