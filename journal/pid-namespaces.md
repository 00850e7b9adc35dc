# PID namespaces

## The problem
`clone(CLONE_NEWPID)` gave `EINVAL`. So `bwrap --unshare-all` failed, and so did sbuild's unshare mode, with which Debian's own builders now run.
And a job with a seed printed and hashed the chip's pids, which depend on what else it has run, so one seed could give two runs.

[Earlier](guest-mounts.md#not-built) this was put off, because over 200 lines handle an id, and one that was missed would be a wrong answer.

## Options
| | messages | why not |
|---|---|---|
| Keep the chip's numbers, and show only init as 1 | one for "is it inside?" | The first child is not 2, which tests check, and it does nothing for seeds |
| Give a namespace a block of the chip's pids, and translate by arithmetic | none | A pid has 30 bits, and already says which kernel made it. 32 levels do not fit |
| Carry every number with each pid, as Linux's `struct pid` does | none to show, one to take | Signals, reports, locks, sockets and System V records would all grow, for every job |
| A table at the namespace's home, granted to other kernels | few | Each exit would recall it |
| **A table at the home, asked each time** | one round trip for each id that is not the thread's own | chosen |

Only the last was built. A thread carries its own two numbers, so `getpid`, `gettid`, `raise` and robust futexes ask nobody.
A fork, a wait and a handled `SIGCHLD` each cost one more round trip. A job in no namespace pays a test of a nil pointer in each call, and sends nothing.

| 3,000 times `fork`, `_exit` and `wait`, on three cores of a busy host | µs each, in three runs | messages |
|---|---|--:|
| before | 35, 20, 22 | 12 |
| now, in no namespace | 32, 20, 25 | 12 |
| in one whose home is another kernel | 584, 510, 490 | 21,017 |

So the two round trips are nearly all of a bare fork's time there. The parent's record of a child could keep its number, which would spare `wait` one. A block of numbers lent to a kernel would spare the other, but they would no longer come in order.

## What made it small
- **Kernels know only the chip's pids.** Arguments in registers are translated before the handler runs, from one list (`syscalls/pids.go`). About 20 places translate what is in memory or is returned.
- **The translator remembers its answers for the call,** so a handler needs no new state, and every step may ask again.
- **The fear of a missed line was met by a test.** `testdata/numbered.c` moves any guest test into a namespace within another, whose homes are two other kernels.
  There a pid that is not translated is wrong. 391 of the 392 cases of 24 subjects passed so at the first try. The other is about the chip's own process 1.

## Wrong guesses
- **That the last few thousand dead pids would do.** `wait` shows a pid after it has been reaped, and `si_pid`, `SO_PEERCRED` and `msg_lspid` may be read much later. A kernel that is paused meanwhile would have got 0.
  So the table keeps 4 bytes for each number, until they go round at 2^22. That is 16 MiB at most, and is charged.
- **That killing the listed pids is enough when init ends.** A fork that has its number, and not yet its process, is missed, and init waits for ever.
  The kill now goes by way of the kernel that makes the pid, and leaves a mark there. `spec/reaper` finds the variant without it.
- **That `pid_for_children` leads nowhere until there is an init.** That is so in Linux 6.12 by memory, but not on the host's Linux, which is the judge.

On a chip of 8 kernels, `guest/tests/pids.c` passed 25 times in a row while 11 instances were killed.

## sbuild
sbuild 0.89.3, as a user with `/etc/subuid`, built Debian 13's `hello` from a tarball of the `debian` image, and fetched debhelper and texinfo by apt:
```
rookery run --kernels 6 --image IMAGE --writable-root --allow-net deb.debian.org:80 --mount $PWD:/sb -- bash -c '
    useradd -m builder; cd ~builder; cp /sb/hello* .
    runuser -u builder -- sbuild --chroot-mode=unshare --chroot=/sb/root.tar -d trixie --no-run-lintian hello_2.10-5.dsc'
```
The image had `sbuild` and `uidmap`. It took 228 s, once, on three cores that other tests shared. sbuild warns at each step that there is no `/dev/console`.

## A seed's own numbers
A job with a seed begins in a PID namespace whose process 1 is the chip's, so its first process takes signals as ever.
Its first number comes from the seed and the command. With 2 for all, tests that run side by side would have shared `/tmp/x.$$`.

No call can tell whether a program depends on an inode's number, since every `stat` returns one. So inodes and devices are numbered anew, in the order in which the job meets them.
`getdents` does not know the device, so an inode's label depends on its number alone. What is left is a host that gives a new file the number of a removed one in some runs.
The files of `/proc` that add up the chip's state cannot be fixed, and the job says that it has read one.
