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
