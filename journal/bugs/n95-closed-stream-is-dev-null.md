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

**Still open.** An older Linux asks for the privilege whoever has opened the file, and no other call is known to compare those credentials. There the client cannot tell, and takes the stream for `/dev/null`.
test/open/n95-closed-stream-is-dev-null shows that, with a filter that makes `linkat` answer as it did then.

**Attack.** An independent attack ran the client without privileges, and under `setsid`, `nohup`, `strace` and a user namespace. No real `/dev/null` was taken for closed. One would be on a Linux that let anyone link any descriptor.
