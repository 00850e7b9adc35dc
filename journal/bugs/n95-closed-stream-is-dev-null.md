# n95: a closed stream of the client is taken for `/dev/null`

**How it shows.** `rookery run yes >&-` never ends, and `rookery run echo hi >&-` and `rookery run cat <&-` end with 0. On Linux all three fail with `EBADF`.

**Found by** a tester of the clients.

**Cause.** Go's runtime opens `/dev/null` for reading and writing on each of the three descriptors that is closed, before any code of the program runs. POSIX allows `exec` to do the like.

Still open: no fix is possible in pure Go. What the runtime leaves is just what Python's `subprocess.DEVNULL` and `daemon(3)` pass on purpose, with the same flags, and a write to those must succeed.
A Go program that prints its `/proc/self/fdinfo/1` gives the same bytes after `>&-` as under `subprocess.DEVNULL`. Only cgo, or a linker flag that `go build` does not give, runs code before the runtime's `checkfds`.

**Test.** test/open/n95-closed-stream-is-dev-null, which is expected to fail.
