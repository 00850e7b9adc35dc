# bk5: a server that was killed in a `setxattr` left a read-only file writable

**Found by** a model that tried to break the fixes of live folders, before their release. It came with the fix of [ax2](ax2-tar-cannot-unpack-a-read-only-tree.md).

**Showed** For a user who is not root, a file of mode 444 stayed 644 if the server was killed while it had widened the mode, with status 0.

**Cause** Nothing had a record of the old mode. A write to a read-only file had the same window.

**Fix** Before a change of bytes or attributes, the ledger notes a mode that may be widened. A server that makes the change again puts that back, if it finds just the widened one.

**Not chosen** To have a deputy widen, call and narrow: it cannot look at the mode again, which [bk6](bk6-widening-undoes-the-hosts-chmod.md) needs.

**Left** By reading: there is no note of a widening outside such a change, as for a lock, and none is trusted after a loss of power. If the host gives the file just the widened mode between the two servers, that is undone.

**Test** `TestAModeThatALostServerHadWidenedIsPutBack`.

**Cost** For a user who is not root, one more look at the file for each such change, and one more line in the ledger if it is read-only. Older ledgers are read as before.
