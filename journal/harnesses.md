# Keeping a compiler team's harness

Trials with LLVM's test-suite, Go's tests and a chroot found three things that qemu-user does and `rookery riscv64` did not.

## The host's programs
Tests start FileCheck, Python, `go` and the cross compiler. They got `ENOEXEC`.

| option | verdict |
|---|---|
| A guest program that relays, and talks to the client by a socket | Rookery carries no binary for riscv64, and this is too much to assemble by hand. Not built |
| The client makes the process's calls by the proxy of `chipfiles` | Two or three round trips for each step, and no call puts bytes back in a pipe. Not built |
| **The process stays in `execve` with no memory, and the anchor relays** | Chosen (`job/hostprogram.go`) |

Each step is the `hostCall` that inherited descriptors already had. That gave at most once, the order with the folders, and the rule that only the job's first client is asked, so no protocol is new and `spec/` is unchanged.
- **A relay must read ahead,** since nothing tells that a program is about to read a pipe. `while read x; do tool; done <list` would lose its list. So the client keeps the pipe's other end, and what is left there is put back.
  That is too late for make's jobserver and the harness's stdin, which other programs of the host's read. Those are given to the program as they are.
- **The status waits only for what was written before the end,** which the client counts. To wait for the end of the pipe would hang on a daemon.
- **The first version reaped the program at once,** and so dared not kill its group when the job ended: a grandchild was left running. It now stays a zombie until its pipes are closed.
- **A write that failed was first dropped in silence,** as to `/dev/full`. A tester who compared 38 lines with qemu-user found that, and two differences that remain: a redirected file is a pipe, and ignored signals are not inherited.
  To open the file by name on the host would mend the first for reads and appends. For `>log` it would lose the offset that other guests share.
- The image's shells and utilities still stand in, or `system("./test")` would need binfmt.

## A chroot
A chip needs `/proc`, to start itself again and for much else. To mount that unasked would change the caller's mounts, so the command says what is missing.
A chip with no image has a small `cat`, `echo` and `uname` of its own, which would have stood in for a riscv64 chroot's real ones. The client now looks at `/bin/sh`.

## CPU time
On a chip that stays up the guest runs in a process that the harness does not wait for. Linux adds to a parent's figures only what a reaped child has really used.

| option | verdict |
|---|---|
| Compute for as long, always | It doubles the cost of every benchmark, for the few harnesses that look |
| Compute at idle priority meanwhile | On a busy host the figure is short, and nothing says so |
| **Compute afterwards, if `ROOKERY_CPU_TIME` is set** | Chosen. `ROOKERY_REPORT` gives exact counts instead |

A report's name has a hash of the program's path and arguments. With a pid, a second run would leave two reports of each test. With a counter, tests of one name that run side by side could be paired wrongly.

## Not done
[PID namespaces](pid-namespaces.md) and [five more suites](five-suites.md) came later.
