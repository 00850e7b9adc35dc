# Calls that were listed as full differed from Linux at their edges

The test suites of strace, systemd and dbus found nine kinds of wrong answer. Since such suites try whatever Linux happens to do, we then compared random calls with the host's Linux, and mended about fifty more.

## The nine
[guest/tests/edges.c](../../guest/tests/edges.c) has their cases.

| fault | cause | what was done |
|---|---|---|
| CPU clocks crawled in system calls | A trap cost 67 ns, whatever it did. Reading `/proc/self/status` was charged 0.8% of its real time, and creating a file on another kernel 0.05% | 600 cycles for a step, 30,000 after a message, and a price for each text of `/proc`. That loop is now charged 18% on a crowded host |
| `epoll_wait` gave events in the order of `epoll_ctl` | Readiness is asked for and never pushed, so the epoll did not know which came first | A file notes the moment of its first event since the last poll. The item keeps its place from wait to wait |
| The last block outlived a hole | The range was cut at the size, so the page was not whole | It is cut at the page's end |
| A program from a memfd had a wrong `exe` | The path of the call stood in for the missing name | The descriptor's own name does |
| `IP_RECVERR` did nothing | It was among the options that are only remembered | A queue of errors |
| A reopened descriptor could not be linked | It is derived, and a name would outlive a revoke | Only what descends from `cap_derive` is refused. `O_PATH` keeps its source's rights dormant |
| Four small answers | | Each as on Linux |
| A stop did not end `epoll_wait`, `sigtimedwait` or `semop` | They start again, so that a move is not seen | They fail with `EINTR` where the thread stops |
| `wait` took clone children | The parent did not record the signal on exit | It does, and an `exec` tells it. `__WNOTHREAD` works too |

Options that lost:
- **Charging stolen time as system time** would make the CPU clock keep pace with real time. But a paused host would then raise `SIGXCPU`. So charges stay fixed, and a loop of calls that all cross kernels still uses only a few hundredths of its real time.
- **Making a root of an `O_PATH` that is opened through `/proc`,** as Linux in effect does, would let a borrower get round a revoke.
- **One moment for both directions** of a socket would put a socket first because its peer had read from it.

The new charges changed the ticks, and `TestForcedMovesSpareHeavyProcesses` failed with 475 moves of 480. Of five pairs of charges, three passed, so choosing one would have been luck.
Each kernel began a second in arrears, and in making that up they passed 24 of the 32 light processes to the kernel that had begun first. With no arrears at the start, eight pairs all gave 512.

## Random calls
[odd.c](../../test/testdata/odd/odd.c) plays stories of calls, and the first line that differs counts. At first these many of 300 stories differed:

| subject | stories | what was mended |
|---|--:|---|
| names | 78 | unknown flags of `open` were kept; the order of errors of `utimensat` and of attributes |
| files | 191 | reads and writes of no bytes, or from a bad address, on devices, pipes and counters; `fadvise` and `fallocate` on pipes and sockets; the order of errors of locks and `splice` |
| mappings | 166 | `PROT_GROWSDOWN` on any mapping; a range of `madvise` that wraps |
| `execve` | 271 | the `#!` line: long names, blanks at the end, zeros, five scripts deep, a descriptor that closes on `exec` |
| terminals | 299 | packet mode and ten more commands; `tcflow`; the control flags of a pty; a side that has hung up |
| sockets | 292 | an address was judged before the socket was known; `shutdown` of a unix listener; a datagram socket's peer; a reset that `MSG_WAITALL` swallowed; twenty options |
| `wait` | 300 | which fields `waitid` writes, and when; the eldest child comes first; a zombie is no child without `WEXITED` |

A good part of those counts was the generator's own fault, or Linux's habit rather than its rule. What it leaves out is said where it does so:
- **Two faults in one call.** At most one argument is odd.
- **What depends on the release or the file system:** `SEEK_HOLE` after `fallocate`, a negative offset of `fadvise`, `F_OFD_GETLK` with `F_UNLCK`, `ioctl` on an epoll, a unix message for nobody.
- **What depends on time:** Nagle's rule, `TIME_WAIT`, and bytes on their way through a pty.
- **What Rookery still does otherwise.** A port is free though an accepted socket has it. `mremap` takes no old size of 0. A socket that is named late does not rename what it has sent. An end of file that was typed is not a zero outside canonical mode. A `madvise` that fails for one mapping has not changed those before it.

Afterwards 1,000 to 6,000 seeds of each subject but `execve` and `wait` were played on one kernel, and 800 of every subject on three or four. One story of sockets still differs, seed 6068, which has two faults.
`./test.sh` plays 60 on one kernel and 20 on four. Linux's own transcripts of those were equal in 10 to 80 runs on crowded cores.
One cause of chance was found only by luck: Linux counts all of a user's descriptors in flight against the sender's limit, so another program could make a story's `sendmsg` fail.

## The uptime
libuv's tests want an uptime above 0, and a new chip had none. Its kernels now count from a second before it was made, and that second is idle time.
