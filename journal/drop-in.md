# A drop-in for qemu-riscv64

## The problem
A harness starts an emulator once for each test, and expects its own paths and environment. `exec` gave neither, and every job listed each directory on its way, so a test in a large directory paid for all of it.

## The job's root
| option | verdict |
|---|---|
| The image, with a mount for each of the host's top directories | Not built. A rename from /tmp to /home would fail where the host's succeeds, and each mount is a server |
| The host's root, as one live folder | Chosen |

An absolute path is tried in the sysroot first, or in the image for a program of the image. qemu does that for directories too. Here the host's directory wins, or `mkdir -p /usr/src/x`, which goes down by `chdir`, would end in the image.
The first version replaced a host's tool by the path given to `execve`. glibc's `tst-fexecve` and `tst-spawn-chdir` showed that the real path must count too.

## Names
| option | verdict |
|---|---|
| List each directory for each job, as other folders do | Costs the size of /tmp and of the test's directory |
| Ask for every name at each use, as in an unreadable directory | About 40 round trips for a dynamic program, by count; not timed |
| Ask once, and rely on inotify | Misses a write through a hard link |
| Rely on it for absent names, links and watched directories, and look at files again for each job | Chosen. The 16 files that several jobs have used go with the job's first `Check` |

The folder has an account of its own, so no directory is ever both listed and sparse for two folders. spec/folders has no model of this yet.

## Speed
Tests a second on 8 cores, with the default chip of `up`. Each is one run of 60 to 400 empty programs. The other cores and the disk were very busy.

| one program, again and again | static, 1 at a time | static, 8 | dynamic, 1 | dynamic, 8 |
|---|--:|--:|--:|--:|
| qemu-user 7.2 | 66 | 525 | 40 | 322 |
| qemu-user 10 | 77 | 599 | 43 | 346 |
| first version | 28 | 162 | | |
| the server finds the store's other chips, and the image is not checked | 49 | 247 | 42 | 257 |
| and the client does not open the image's index | 70 | 347 | 64 | 310 |

About 9 ms of the client's 12 are Go's start and the packages' initialisers.

| each a new file among 60,000, beside a growing log | static, 1 | static, 8 | dynamic, 1 | dynamic, 8 | host's load |
|---|--:|--:|--:|--:|--:|
| qemu-user 10, two runs | 63, 70 | 398, 531 | 35, 38 | 233, 292 | 70, 250 |
| as above | 34 | 68 | 49 | 232 | 75 |
| and a text is translated only after twice its size in instructions, or half a million | 20 | 69 | 27 | 159 | 70 |
| and files are fetched side by side | 9 | 56 | 24 | 112 | 250 |
| the same, with a store that no other chip uses | 33 | 91 | 36 | 119 | 300 |
| and fetches take turns before the spare's lock, which is polled every 33 ms; qemu-user made 64, 268, 36 and 163 in this run | 11 | 111 | 36 | 129 | 225 |

The later threshold cut the chip's time for a static test from 76 ms to 21, but not the wait. The load hides whether fetching side by side gains anything.
**New static programs were far from half of qemu-user's rate.** The guess that syncs were the cause was wrong, or not all of it: on tmpfs, eight at a time made 125.
In a profile, a fifth of the chip's time is the copy into the store and the spare, which is made under one lock, and an eighth is SHA-256 of the same bytes three times. All jobs start on the two big cores.

### Where a new program's time went
Milliseconds, one test at a time on 8 quiet cores: medians of 31 static programs of 500 KB, from a time stamp at each message.

| | before | after | what changed |
|---|--:|--:|---|
| Go's start and the initialisers | 8.4 | 7.8 | Rookery's own regular expressions are compiled at their first use |
| opening the chip | 1.9 | 1.8 | |
| sharing the root, catching 43 signals, attaching | 4.6 | 2.6 | it attaches meanwhile, and one comparison of the clocks serves for 200 ms |
| `Check` and `List` | 3.0 | 3.4 | |
| `Fetch`, and storing the program | 9.2 | 0 | see below |
| loading and running | 4.6 | 4.1 | a file that was only 100 ms old got no receipt. **Taken out after these figures:** it passed by the lock with which a test damages a file as it is checked |
| detaching and exiting | 1.5 | 1.3 | |
| all | 33.1 | 21.0 | |

The guess of three hashes was low: there were six, and five syncs one after another. Now the server reads and hashes the program once, and writes the store's copy, the spare and the hold
side by side. The kernel's instance still hashes what it maps. The client names the program when it shares its root, so all that is over by the time of the `List`, whose answer names the bytes.
The static libc is not translated again: an empty test is interpreted, in 0.6 ms.

Eight at a time, the cores are a third idle, and a test waits for flushes, which take about 4 ms each beside 250 MB/s of copies. Shares of qemu-user 10's rate, from runs of 3 to 9 rounds in turn. Others used the disk.

| new static programs, 8 at a time | share | the client's CPU, ms |
|---|--:|--:|
| before | 0.24, 0.28 | 16.3, 14.6 |
| as above | 0.42, 0.38 | 15.3, 14.0 |
| and the client has one core for its first 100 ms: fewer threads, and caches to fault in | 0.38, 0.39 | 12.2, 11.4 |
| and it does not wait for its detachment to be flushed | 0.48, 0.36 | 12.0, 11.2 |
| and the program's `List` goes with the `Check` | 0.48, 0.51, 0.42, 0.41 | 10.9 to 11.4 |
| the same, with `--durability crash` | 0.49 | 11.2 |
| not kept: several such Lists of one directory under way at once ([the patch](experiments/drop-in/lists-side-by-side.patch)) | 0.40, beside the 0.42 | 11.5 |

**That case is still a little short of half,** and the noise is as large as each of the last steps. Of the chip's 8 to 9 ms, 4 are the folder server's. What is left:
- Half of the client's time comes before `main`, and 1.5 ms of that is the initialisers of libraries that it never calls. Only a second, small binary would avoid them. `GOGC=off` gained nothing.
- Four flushes: for the attachment, the `Check`, `Attached` and `Done`. To send `Start` with the request to attach, or `Attached` with `Done`, was not built.

## A job's CPU
A job could have been sent to cores that have its extensions, but then `-cpu` would need a chip of its own. Translations test extensions at run time already, so a core takes on a thread's set for each run. Only the vector length and quirks select another translation.
An instruction that fills agnostic elements is left to the interpreter, and one with a full `vl` and nothing to fill stays translated. Its speed was not measured.
With all three quirks on, random instructions agree with qemu-user 10 bit for bit, once `vmv.s.x` is left unfilled as there. The translator first missed the tail of a fault-only-first load that stops early.

## The suites
GCC's tests were compiled by Debian's cross compiler, dynamically, with no `dg-options`; the nine that fail do so under both.
glibc's were built by its own makefiles in dirent, io, libio, malloc, misc, nptl, posix, rt, setjmp, signal, stdio-common, stdlib, string and time. A `test-wrapper` recorded each command, and both emulators ran that with a limit of 45 s.
Tests that are scripts, those that resolve names, `tst-eintr1`, and malloc's repeats with other tunables were left out. The first run lacked libgcc_s, so what failed under both, or only here, was run again, and three were run once more after their fixes.

They found `adjtimex` missing, the wrong error from `clock_settime`, an interval timer's period not read back, `PROT_GROWSDOWN` ignored, and a search for room that took 9 s for 65,536 mappings.
Tracing the folder server into a watched directory found that it read events for as long as more came.

Two were run again later, each with a small stand-in for glibc's test driver.
- `tst-execveat` copies the host's shell and runs the copy. A copy is now compared with the host's shells, and with the tools that have its name or that of its first argument. Giving the image's shell to whoever reads /bin/sh was not built: the copy would have needed the image's libraries.
- `tst-thread-affinity-pthread2` spins for 5 to 6 s by the clock, and allows itself 8. Its timeout did not come back, and nothing was changed for it. It took 5.9 s at a load of 30. On 8 cores beside 32 busy loops it took 6.3, 6.0 and 6.0 s, and 6.4 s under qemu-user 7.2.
