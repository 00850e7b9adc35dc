# What the Linux Test Project found

**The problem.** Our guest tests check what we thought of. At a453335, of the Linux Test Project's tests that pass under qemu-user, 571 of 764 on system calls and
1,338 of 1,423 on POSIX passed here. At e5a6a98 it is 674 and 1,350, with System V IPC and the other fixes of those commits.
[compatibility.md](../docs/compatibility.md) has the reason for each miss.

**Where to look.** The misses were not the only evidence. Tests that fail under qemu-user too showed that `RLIMIT_AS` was not enforced, so that a test of
`malloc` failing took all of a kernel's 4 GiB, and that a set-group-id directory passed nothing on. We also ran 172 tests with their mounts skipped, and 96 with
`setuid` made to do nothing, to see what lay behind their first step. That found one more: the order of two errors in `copy_file_range`.

Most fixes were the order of checks. These needed state, and each time the question was how a build could avoid paying for it. Only the chosen way was built.

| state | kept | and not |
|---|---|---|
| locked, `MADV_DONTFORK`, `MADV_WIPEONFORK`, grows down | as marks that only the arena's home reads, so nothing is recalled | as part of the grant, as protection is |
| the size of an address space | nowhere: it is added up at each `mmap`, if a limit is set | as a count at the root, which every `mmap` elsewhere would have to tell. The price is that two threads can both be given the last of the room |
| a directory's group | at its shards, which refuse a maker's wrong guess that there is none | read with the directory's attributes, which polls every shard of a hot directory at each create |
| nice value, policy, personality | with the thread, as in Linux | with the process, where the nice value had been, so that another thread's id gave `ESRCH` |
| who waits for a priority-inheriting futex | as plain sleepers, all woken at an unlock | as a queue with a hand-over, which would need the word's page and the queue's home in one step |
| `O_ASYNC` | as a task that polls the description at its home | as a hook in each kind of file |

`sysinfo` still asks no other kernel, since every run of a compiler calls it. So its load can differ from `/proc/loadavg`, and one test says so. (It has [asked them since](bugs/k26-old-bytes-and-old-figures.md).)

**Wrong guesses.**
- `sigwait` 6-1 hangs, which looked like a lost signal. Its threads do `n++` with no lock. It hung in ten runs of ten, and passed in ten with an atomic counter. Linux has the same
  race, but here the store most likely waits for the page after the load has been done.
- `timer_settime01` looked like one more late timer of CPU time, and still hung when those were mended. Reading a timer on a thread's clock switched it off:
  in `a, s = s[i], slices.Delete(s, i, i+1)`, Go may make the call before it indexes, and does.
- Eight tests of how late a sleep ends failed on a new build, and two on the old one just after. Run side by side three times, the old build missed ten and the new one six. It was the host's load.

## With users, and the whole suite
| system calls | pass under qemu-user | of those, pass here | pass only here |
|---|--:|--:|--:|
| a453335 | 764 | 571 | |
| f5e2159 | 764 | 733 | |
| with [users](users.md), in another build of the tests | 773 | 738 | 169 |
| eb30ed6 | 773 | 754 | 184 |

| state | kept | and not |
|---|---|---|
| the host name, and `/proc/sys` | for each job, on every kernel, once it is changed | at the anchor alone, which every `uname` would have to ask; nor for the chip, which would let one job rename another's machine |
| the most memory of a process | as a sum that is taken when a space first loses a page after gaining some | at each fault. `wait4` had given zero, and `getrusage` the present size |
| a core file | by the dying thread, as an ordinary writer of its job's files | by the client, which a job need not have |
| a file's holes | as a count in its attributes, which is zero while a mapping may store to it, until `stat` collects the stores | exactly: `tar -S` takes a file with no blocks to be empty, so the count may err only one way |

Tests that want a block device were run with `mount` made to do nothing. That found four wrong errors of `copy_file_range`, and that `st_blocks` counted holes.

**`fallocate`** at first reserved nothing. It now gives the range frames at the file's home, as tmpfs does, and a write to a page that has one asks for no room. A page of zeros is 32 bytes in a message.
A reservation with no frames would save the host that memory until it is written, but would have to follow pages to the kernels that map them. We did not build it.

**Wrong guesses.**
- Giving `mincore` the holes of every file mended `mlock201` and broke `mincore04`, where another process locks them. Only memory with no name shows its holes.
- `fallocate05` and `06` fill their volume. On a chip with no `--host-memory`, its checkpoints filled the host's disk first, until [writes were refused for that](one-memory.md#the-disk).

## Beside qemu-user 10
Release 20260930 with the commits up to bc0f1e31f, cross-compiled by GCC 12 with no optional library, at c1bdfa86. Each line of `runtest/syscalls`, and each of Open POSIX's tests of interfaces, ran once on a fresh chip of 4 kernels,
and once under qemu-user 10 in the same Debian 13 tree. There it was an unprivileged user's, as root of new user, mount, PID, IPC, network and UTS namespaces, so it fails most tests that need a second user.
The harness warns such a user that it cannot lower its OOM score, and we ignored that warning. Both saw the host's kernel configuration. A test that skips, or takes over 45 s, does not pass.
Tests that set the clock, load modules, swap or use up a machine were left out. The host's load was 45 to 95 on 32 cores. [compatibility.md](../docs/compatibility.md) has the counts.

| passes only under qemu-user | why |
|---|---|
| `link08`, `madvise01`, `mkdir03`, `mkdirat02`, `mount08`, `move_mount03`, `rmdir02`, `unlink10` | no `mount` |
| `epoll_wait10` | the same, and epoll refuses `/proc/mounts` |
| `unshare01`, `clock_nanosleep03`, `sysinfo03`, `timerfd04` | no mount or time namespaces |
| `mmap12`, `pidfd_send_signal03`, `pipe15` | no `pagemap` or `ns_last_pid`, and no soft limit on pipes |
| `name_to_handle_at03`, `ioctl_pidfd01` | they skip, for want of flags that are later than Linux 6.12 |
| `memfd_create04`, `mmap` 13-1 | they skip, as with no huge pages, or with `noatime` |

Three more failed in the first run.
- `sched_setattr02`: a deadline with impossible times is `EINVAL` before it is `EPERM`.
- `munmap04`: `access` told root that it could write a fixed file of `/proc/sys`, and `open` then refused.
- `clock_gettime04` looked like a regression when it failed twice. On eight quiet cores it passed 12 times of 12, and it passed in the counted run.

The 487 quick tests that pass and use a temporary directory were also run in a live folder. Six failed: four make a device, and `creat08` and `open10` give a directory the set-group-id bit, which is never set on the host.
`inotify13` and `ioprio_set03` fail in the same words on the host's Linux, so they were left.

**Forced writes.** A poke used to `mprotect` its page, write, and `mprotect` it back. Another thread could store in between, or have its own `mprotect` undone, and in the new test the poke itself failed with `EIO`.
A lock around the three steps would have stopped only the other `mprotect`. Now an edit marks the page as one that may differ from its source, and leaves its protection alone. The write checks the mapping in its own step.
