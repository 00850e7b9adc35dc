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

**Tests** `TestAJobThatFillsADirectoryLeavesItsModeToTheHost`, `TestOnlyWhatIsFilledIsOverridden`, `TestWithNoUserNamespaceOnlyWhatIsFilledIsWidened`.

**Cost** A process and a namespace for each such call, in the place of two calls of `chmod`. That was not measured.

## What stays, and what a job is told
With no privilege and no namespace, a new server can write a read-only file only after a `chmod`, and that call sets the whole mode. A `chmod` of the host's between the server's look and its own leaves no trace of its value.
One that sets the owner's write bit while the mode is wide cannot be told from the server's own by any look. To refuse instead would make the loss of a server cost git its objects.

**That holds only after a server is lost,** as the independent check showed. Until then a descriptor from the file's making or opening would do, and that was not built.
The server keeps none that can write, since the host's `IN_CLOSE_WRITE`, and the leases that show whether another program has the file, depend on that.

The server can tell *that* it has happened. inotify merges equal events only if they are adjacent, so with the file and its directory both watched, each call gives one. If a widening counts more than its own, the command names the file.
That has [a reproducer](../../test/open/bk6-widening-undoes-the-hosts-chmod), and `TestAChmodThatMeetsAWideningIsToldOf`. inotify watches no file that its user may not read, so there nothing can tell, and it may merge a call through a link in another directory.
It costs seven system calls for each widening.

## A descriptor from the opening
That was then built. A server that is `Bound` (no privilege, and no namespace or a set-gid top of another group) has every file open for as long as a guest writes it, as it has a [program](K75-host-runs-what-a-job-is-writing.md).
It opens the file when it is told, which is before any later change or output of the job's, or keeps the descriptor that made it. It writes through that only once the mode forbids another open.
The tests are `TestAJobThatWritesAReadOnlyFileLeavesItsModeToTheHost`, with 1,500 calls of `chmod` in each of nine cases, and `TestAFileThatAGuestWritesIsNeverWidened`.

| option | verdict |
|---|---|
| Open the file just before the job's own `chmod` | The server cannot tell a writer from a reader, so the host could not run what `cp` and `chmod 555` had made. It also misses the host's `chmod` |
| Tell of a writer at a `chmod` | `spec/writing` has that as a wrong variant |
| Every file, for every server | Linux would no longer say exactly who else writes a file. Only a Bound server pays that, and goes by the file's times as for a program |

**Cost** Only under a Bound server: an open for writing goes to the file's home, a close to the gateway, and each adds an entry to the journal. Not measured.

**Directories are widened again** where no deputy passes them. The refusal failed every `tar x` of a read-only tree there, and the widening is wrong only if a `chmod` meets it, which is told of as for a file.
The intent has the old modes, for the next server. Where a namespace serves, no mode is touched, as before.

**What stays, and why.** [The reproducer](../../test/open/bk6-widening-undoes-the-hosts-chmod) now takes the chip down and up first.
1. The next server has no privilege, no namespace that maps the file, and no descriptor, since a fault may take every process that had one. The job's write was accepted, so it must be made, and Linux opens the file only after a `chmod`.
2. That sets the whole mode, and so does the one that takes the right away again. Let the file be 444, and 644 for the instant. In one history the host then runs `chmod 664`, and in another `chmod g+w`. Both make the same call, which leaves 664. The right modes are 664 and 464.
3. The same holds with no fault for a name in a read-only directory, and for an extended attribute of a read-only file: Linux checks the mode at each such call, whatever descriptor it is made through.
   For a directory that shows only that one cannot have both the name and the host's `chmod`. To make the name is a choice.

**Widened without that proof:** a file whose server alone was killed, though the keeper of its locks could have kept the writer too; one on a file server's mount, where an open writer holds the writes up; one in a set-gid directory of another group beneath a top that is not; and one that the host shuts between the job's `open` and the news of it, or that the server has no descriptor to spare for.
A set-gid directory of a group that the user is not in is still refused with `EACCES`, and the command says why: Linux would drop that bit for good at the `chmod`.

The independent tester found that the second descriptor halved the files that a job could have open. It now gives way to an open: `TestAServerThatIsBoundByModesHoldsAsManyFiles`.
With every server forced to be Bound, `test/folder_*_test.go` passed, but for two tests of disk use that were not run.

## The status
A widening that has met a change of the host's now ends the job with 125, like any other change that may have replaced one of the host's. The two tests that wanted the note want the same words as a problem.
To refuse for directories had been tried (above), and failed every `tar x` of a read-only tree in a container.
