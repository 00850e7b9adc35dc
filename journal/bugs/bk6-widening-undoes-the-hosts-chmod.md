# bk6: the widening of a directory can undo the host's `chmod` (open)

**Found by** a model that tried to break the fixes of live folders, before their release. It came with the fix of [ax2](ax2-tar-cannot-unpack-a-read-only-tree.md), which stays, since that bug was worse.

**Shows** For a user who is not root, a job changes names without rest in a directory that it has made with mode 555. Of the host's 1,000 calls of `chmod` on it, 120 and 105 were undone.

**Cause** The server put back the whole mode that it had found before its call.

**Partial fix** It looks again after the call, and takes away only the bits that it added. In one run, 11 of 1,000 were still undone.

**Left** Linux has no call that changes one bit of a mode, so a `chmod` between the server's look and its own is lost. So is the host's grant of the very bit that was added.

**Not tried** A process in a user namespace of its own would need no widening, but not every host allows one.

**Tests** `TestAWideningKeepsTheHostsChangeOfOtherBits`, and `test/open/bk6-widening-undoes-the-hosts-chmod` for the rest.

**Cost** One more `statx` for each widening.
