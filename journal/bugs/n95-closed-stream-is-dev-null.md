# n95: a closed stream of the client is taken for `/dev/null`

**How it showed.** `rookery run yes >&-` never ended, and `rookery run echo hi >&-` and `rookery run cat <&-` ended with 0. On Linux all three fail with `EBADF`.

**Found by** a tester of the clients.

**Cause.** Go's runtime opens `/dev/null` for reading and writing on each of the three descriptors that is closed, before any code of the program runs. POSIX allows `exec` to do the like.

What the runtime leaves is just what Python's `subprocess.DEVNULL` and `daemon(3)` pass on purpose, with the same flags and the same `/proc/self/fdinfo`, and a write to those must succeed.
Only cgo, or a linker flag that `go build` does not give, runs code before the runtime's `checkfds`.

**Fix.** One thing does differ: the credentials of whoever opened the file, since every `exec` makes new ones. From 6.10 on, `linkat` with `AT_EMPTY_PATH` compares them with the caller's, and asks for a privilege only if they are others.
So the client tries to link the descriptor to a name that is taken, on a thread that has used no privilege, and then looks at that thread's flags (`hostfile.WasClosed`). The job begins without the descriptors that were closed.

**Test.** `TestAStreamThatIsClosedIsClosedToTheJob`, which compares with the host, with and without the privilege.

**Cost.** A field in `Start`. A job that runs already keeps its streams, so to `attach` a closed one is still `/dev/null`.

**Second fix.** An older Linux asks for the privilege whoever has opened the file, so there the stream was still taken for `/dev/null`. And it was a wrong guess that a plain `go build` can run nothing before the runtime.
[An entry point of our own](../before-the-runtime.md) now looks at the three descriptors, and the trial of `linkat` is gone. See `TestWhatIsInherited`.
