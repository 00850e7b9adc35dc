# bk6: the widening of a directory could undo the host's `chmod`

**Found by** a model that tried to break the fixes of live folders, before their release. It came with the fix of [ax2](ax2-tar-cannot-unpack-a-read-only-tree.md).

**Showed** For a user who is not root, a job changed names without rest in a directory that it had made with mode 555. Of the host's 1,000 calls of `chmod` on it, 120 and 105 were undone.

**Cause** The server widened the mode for its call, and put back the one that it had found.

**Failed attempt** To look again after the call, and take away only the bits that were added. 11 of 1,000 were still undone: Linux has no call that changes one bit of a mode.

**Fix** No mode is touched. The deputy that makes the call first enters a user namespace of its own, where it passes the modes of the user's own files (`override.go`).
Only the deputy does, so the server still sees every id and group as it is. It does so only if each read-only directory of the change is one that the job may fill.
Where that cannot be, a change of names fails with `EACCES`, and the command says why. The same deputy opens a file that a job has open and whose mode forbids that, and sets its extended attributes.

**Left** Some hosts allow no user namespace, a user can map no group but the effective one, and only x86-64 has a deputy. There an open file is still widened, though never a directory for its names.
git writes each object through a file of mode 444, so a refusal would break it in most containers. A descriptor from the file's making would not outlast its server, and after that Linux has no way to write the file but `chmod`.

**Tests** `TestAJobThatFillsADirectoryLeavesItsModeToTheHost`, `TestOnlyWhatIsFilledIsOverridden`, `TestWithNoUserNamespaceAReadOnlyDirectoryIsRefusedAndAnOpenFileIsWritten`.

**Cost** A process and a namespace for each such call, in the place of two calls of `chmod`. That was not measured.

## What stays, and what a job is told
With no privilege and no namespace, a new server can write a read-only file only after a `chmod`, and that call sets the whole mode. A `chmod` of the host's between the server's look and its own leaves no trace of its value.
One that sets the owner's write bit while the mode is wide cannot be told from the server's own by any look. To refuse instead would make the loss of a server cost git its objects.

**That holds only after a server is lost,** as the independent check showed. Until then a descriptor from the file's making or opening would do, and that was not built.
The server keeps none that can write, since the host's `IN_CLOSE_WRITE`, and the leases that show whether another program has the file, depend on that.

The server can tell *that* it has happened. inotify merges equal events only if they are adjacent, so with the file and its directory both watched, each call gives one. If a widening counts more than its own, the command names the file.
That has [a reproducer](../../test/open/bk6-widening-undoes-the-hosts-chmod), and `TestAChmodThatMeetsAWideningIsToldOf`. inotify watches no file that its user may not read, so there nothing can tell, and it may merge a call through a link in another directory.
It costs seven system calls for each widening.
