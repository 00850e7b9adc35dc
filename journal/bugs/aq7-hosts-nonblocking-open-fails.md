# aq7: a job can make the host's non-blocking `open` fail (open)

**Found by** a model that tested live folders at 6d5399bb.

**Showed** Beside a job that appends to a file without rest, about one in 1,000 of the host's `open(O_WRONLY|O_NONBLOCK)` of it fails with `EAGAIN`.

**Cause** Before each write the server takes a lease for an instant, to learn whether the file has another writer. Linux refuses such an open meanwhile.

**Failed attempt** With no lease before an append, the reproducer passed twice of twice. That was not kept: by reading, [s5](s5-append-hides-the-hosts-mapped-stores.md) and [s12](s12-replay-undoes-the-hosts-edit.md) rest on that answer, and both lose the host's bytes in silence.

**Test** It is [open](../../test/open/aq7-hosts-nonblocking-open-fails).
