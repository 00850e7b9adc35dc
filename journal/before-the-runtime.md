# Seeing what Go's runtime hides

**The problem.** `rookery riscv64` stands in for qemu-user, so its program must inherit the command's closed streams, ignored signals and mask, and get the signals that are sent to it.
Go's runtime changes the first three before any Go code runs, and package signal tells no sender. See [n95](bugs/n95-closed-stream-is-dev-null.md), [ak12](bugs/ak12-emulator-drops-inherited-signals.md) and [ap4](bugs/ap4-emulator-swallows-signals.md).

| way | result |
|---|---|
| read what the runtime has left | six actions of 62, and a mask without SIGTERM and its like. Kept for hosts other than amd64 and arm64 |
| tell the runtime's `/dev/null` by its opener's credentials | right only from Linux 6.10 on. Removed |
| `go:linkname` to the runtime's records | the linker refuses it |
| a constructor in C | needs cgo |
| an entry point named by `-ldflags -E` | works, but a plain `go install` gives a binary without it |
| an entry point with the default one's name, marked `DUPOK` | chosen. Of two such symbols the linker takes the larger. It works with no flag, and with `-race`, `-buildmode=pie` and the host's linker |

The entry point makes 68 system calls, in every process of the binary, and then jumps to the runtime. The linker's rule is in its source and in no manual. A Go that drops it either refuses to link, or leaves the first row in force, which `TestWhatIsInherited` shows.

For signals, a handler in assembly stands before the runtime's. Most of a job's it takes for itself, which is [quicker](tiny-tests.md). For those that the command raises too, it writes the number to a pipe if `si_code` and `si_pid` say that another process has sent it. It always goes on to the runtime's handler, so a lease's SIGIO is not lost when it merges with a user's.

**What remains.** Between the runtime's start and the command's first step, some milliseconds, the runtime's own rules hold: SIGTERM ends the process even if it was blocked, and SIGALRM is dropped. The arm64 code has run only under qemu-user.
