# A compiler team's trial: races, replays and harnesses

A tester who had written none of [the search](finding-races.md), [the harness's tools](harnesses.md) or [PID namespaces](pid-namespaces.md) used them from the manual, before reading the code, and then mended what that showed.
So the mends below have had tests and hunts, but no second user. All ran on three cores of a busy host, on the default chip of `up`.

## Each goal
| goal | today | used by one who had not written it | miss |
|---|---|---|---|
| Races show by default | A plain increment and a lock that tests and then sets: 20 runs of 20 each, at 10,000 rounds. qemu-user had 16 and 20, and was not run again | twice | GCC's own test of atomics has never been run, only one in its manner |
| One seed, one run | One output in 20 runs on two cores, the same as on three. One output in 7 runs of a `make -j3` that prints inodes and times, 6 of them through a kill and a restart. gdb is in `TestOneSeedGivesOneRun` | twice. This trial found five faults | 32 cores were not measured. See *What is left* |
| Peterson's lock in 18 runs of 20 | 200 of 200 at 100 rounds with a barrier. With none, 190 of 200, or 182 if linked statically | twice | 158 of 200 at 30 rounds. The public litmus tests were not run again: the model is unchanged, but the share of allowed states may have moved |
| The host's programs | Four tests under LLVM 14's lit, whose guests start FileCheck and `not`; Python's status, streams and death by SIGSEGV; `timeout` of it; `go version`; the cross compiler and then its output. All right | twice | Faults were not part of this trial |
| binfmt | In a chroot with a private `binfmt_misc`, a guest and one that it starts ran, with and without `$HOME`. With no `/proc` the error says what to mount | this trial | |
| A report for each test, and `compare` | One table with geometric means, for two folders of three reports | this trial | |
| The guest's CPU time | Right with no chip up, or with `ROOKERY_CPU_TIME=1` | this trial | **Not by default on a chip that stays up** |
| Bad values | Four of four got a clear error, and 125 | this trial | |
| Real packages | strace fails 2 of 1,405. systemd fails 8 of 322, and 2 more lack libraries | the suites | See *The suites*. sbuild, libuv, GLib and CPython were not run again |

## What the trial found
| fault | now |
|---|---|
| Two like commands with one seed had one pid, so `mkdir /tmp/x.$$` failed in one | The second is a *twin*, with other pids, and says so |
| All commands with one seed had the same random bytes, so `mktemp -u` gave them one name. This came from reading the code | The bytes follow from the first pid, and so from the command |
| A program that changed and examined a directory of the host's printed 12 outputs in 12 runs, and nothing said so. The host dates a directory by a coarse clock, and says so later | The director keeps the times of what the job has changed: one output in 12 |
| One more variable changed a run that reads its CPU time, since the loader had taken longer | CPU time is rounded up at the first `clone`, as the clock was |
| Peterson's lock with no barrier, at 100 rounds, was found in 1 run of 20 | 19 of 20 |
| `pause` in a custom instruction's routine gave SIGILL | It does nothing |

### Twins
| option | verdict |
|---|---|
| Hash the folder too | Equal commands still collide, and a failure would not repeat in another checkout. Not built |
| The second waits for the first | Both would repeat. But `cat \| cat` would hang, and a harness's timeout would count the wait. Not built |
| A home on the chip for each number | A new protocol, and two chips of one host still share its `/tmp`. Not built |
| **The command claims its pid by the name of a socket, and takes the next if that is in use** | Chosen. It holds across chips and users, and ends with the command |

### Others' files, and free space
After each call on files, a seeded job looks at those that the call has used. It learns which from the stories that inotify already has (`syscalls/reviewed.go`).
A file that has changed since the job began, or since the job last changed it, was changed by another. A build of four files took 1.19 and 1.04 s with this, and 1.19 and 1.12 s without. Other jobs pay one test in each call.
- To note every `stat` of a changed directory would mark each test that calls `tmpfile`. To hide the change would break Python's cache of imports. So that is told only of a job that fails, as a full disk is, since tests write to `/dev/full`.
- To note every `statfs` would mark `rm -r` and `find`. So free space is a constant.
- **Wrong guess:** that the host's reuse of an inode reaches a job. A file that the job makes has the chip's number, and one that another makes is noted.
- All 268 cases of 17 subjects of `guest/tests` were then run with a seed. That found a tmpfs with a `size` that showed the constant, and eight false notes, for `O_TMPFILE` and `mprotect`. All are mended.
  Four cases fail with a seed, before and after, since files' times then have a grain of 1 ms.

### Starting together
`pthread_create` takes longer than 100 rounds, so the first thread was done before the second began. Now a new thread gets 128 to 255 instructions, and then waits while its parent seems to be making another (`chaos/start.go`).

| seeds of 200 that find it | before | now |
|---|--:|--:|
| Peterson, 100 rounds, no barrier: dynamic; static | 46; 48 | 190; 182 |
| the same, static, 30 rounds; 1,000 | 7; 200 | 158; 199 |
| the same, 100 rounds, where the parent is one of the two | 186 | 186 |
| an increment, 100 rounds: threads; processes | 178; 188 | 186; 176 |
| a child reads what its parent sets just after making it | 45 | 48 |
| a child ends 200 rounds before its parent's next line | 8 | 4 |

- A head start of 0 to 255, with no other change, found the last two in 14 and 0 seeds of 100. So there is a least one, and at one birth in 32 the parent falls behind.
- To hold the child for 32,000 of the parent's instructions let a parent that races finish alone: `processes 3000` fell to 15 of 20, and its test failed. Now it is 256, or 4,096 once the parent calls `mmap`.

### What is left
- A twin's run is not the seed's usual one, if it depends on its pid or its random bytes. Detached jobs, and commands on two machines that use one chip, can still share a pid.
- No note comes for a name that another has removed, unless the job lists its directory; for a directory that another made, if the job only fails to make it; for another's change just before the job's own to the same directory or open file;
  for a file that the job has mapped to write, or only executes; or for the host's times of access.

## CPU time by default
Linux adds to a parent's figures only what its own descendants have used. So the floor is either to use that time twice, or to run the guest in a descendant. Six tests of about a second each, three at a time, in three runs:

| design | wall, s | user time shown, s | verdict |
|---|---|---|---|
| The chip that is up | 2.5, 2.5, 2.0 | 0.06, 0.05, 0.03 | the default with `ROOKERY_STATE` |
| Compute for as long afterwards | 4.4, 4.8, 3.3 | 5.4, 5.8, 4.2 | 1.7 to 1.9 times as long for every suite, and wall time is then wrong. It stays behind `ROOKERY_CPU_TIME` |
| A chip for each command | 2.9, 3.0, 2.3 | 6.5, 6.9, 5.4 | the default without `ROOKERY_STATE`. It adds about 0.15 s to each test, and counts the chip's own work |

Neither is free, so a chip that stays up misses this goal.

## The suites
By [the same method](five-suites.md), both at once, with a limit of 100 s for each of strace's tests. No riscv64 Linux was run this time.

| suite | pass | skip | fail |
|---|--:|--:|---|
| strace, without `qual_fault` | 1,056 | 347 | `clone-flags` wants `CLONE_FS` without `CLONE_VM`. `filter_seccomp-perf` wants a filter to be five times faster, and got two to four. |
| systemd | 280 | 32 | `capability` wants raw sockets; `netlink`, `network`, `resolved-link` and `socket-netlink` more of netlink; `procfs-util` to write `pid_max`; `sd-device` `/sys/dev/char`; `mount-util` `MS_SHARED`. `dlopen-so` and `tpm2` lack libraries |

`kill_child` ran again with no such limit, and skipped itself after its own 750 s. Five of systemd's 280 passed only once their libraries had been installed. All that fail are documented gaps, but for the ratio of speeds.
Mended: `PR_MCE_KILL`; `IP_OPTIONS` that only pad, with `IP_RECVOPTS`, `IP_RETOPTS` and `IP_RECVORIGDSTADDR`; and `FS_IOC_FIEMAP`, which is refused as on a tmpfs.
