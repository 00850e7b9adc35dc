# The suites of strace, systemd, libuv, GLib and CPython

Programs that test a kernel's corners by accident find what our own tests did not think of. These five ran on a chip, and what failed there ran on a riscv64 Linux.

## Method
- **The chip:** `rookery run --kernels 4 --writable-root`, as root, on three cores of a host whose load was 50 to 460. The image was
  `rookery image debian suites --with python3,libpython3.13-testsuite,libglib2.0-tests,systemd-tests,gawk,strace,kmod,iproute2,netbase,procps,util-linux,mount`, with sbuild and debhelper too.
- **Linux:** Debian 13's 6.12.117 for riscv64 under qemu-system 7.2, with the same tree as a squashfs under an overlay. It is slow, so **only tests that failed on the chip ran there.** A test that skips itself on the chip may pass on Linux.
- Each test is one process, judged by its status.

| suite | from | one test |
|---|---|---|
| strace 6.13 | Debian's source, cross-built with `--enable-mpers=no`, and copied to `/tmp` | `srcdir=. MIPS_ABI= STRACE_ARCH=riscv64 STRACE_NATIVE_ARCH=riscv64 SIZEOF_LONG=8 SIZEOF_KERNEL_LONG_T=8 ./run.sh ./NAME` |
| systemd 257 | `systemd-tests` | `/usr/lib/systemd/tests/unit-tests/NAME` |
| libuv 1.50 | Debian's source, cross-built | `UV_RUN_AS_ROOT=1 ./uv_run_tests_a NAME` |
| GLib | `libglib2.0-tests` | the `Exec` line of `/usr/share/installed-tests/glib/NAME.test` |
| CPython 3.13 | `libpython3.13-testsuite` | `python3 -m test NAME`, for each file |

## Counts
| suite | tests | failed before | pass | skip | fail | of those, Linux does not pass either |
|---|--:|--:|--:|--:|--:|--:|
| strace | 1,407 | 44 | 1,053 | 346 | 8 | 0 of the 5 that ran there |
| systemd | 322 | 18 | 278 | 31 | 13 | 6 |
| libuv | 444 | 8 | 433 | 10 | 1 | 1 |
| GLib | 324 | 1 | 322 | 1 | 1 | 1 |
| CPython | 480 | 4 | 467 | 9 | 4 | 2 of the 2 that ran there |

"Before" already had PID namespaces. strace and systemd ran whole again after the fixes. For the others only what had failed or run out of time did.
18 of strace's 44 were the harness's, which had not set `MIPS_ABI`, though some of those hid a failure. Its two `qual_fault` tests were left out, since they had not ended after some minutes.

## What was mended
[guest/tests/nooks.c](../guest/tests/nooks.c) has a case for each, which the host's Linux passes.

| kind | found by |
|---|---|
| **Wrong:** `fstatfs` called every open file outside the tree a pipe, and `/dev/pts` a tmpfs | systemd's `terminal-util` |
| **Wrong:** a master's `fstat` was of no file, so `ttyname` failed | the same |
| **Wrong:** `fchownat`, `linkat`, `faccessat2`, `fchmodat2` and `name_to_handle_at` took a null path for an empty one | strace's `file_handle` |
| **Wrong:** a tracer saw a signal's user without the tracee's map | `signal_receive--pidns-translation` |
| **Wrong:** a tracer was told that an interrupted sleep begins again, where Linux shows `restart_syscall` | six of strace's |
| **Wrong:** `EFAULT` for `E2BIG`, if a struct is longer than its mapping; a short `NETLINK_PKTINFO` | `clone3`, `sockopt-sol_netlink` |
| Missing: the lines of `fdinfo` for eventfd, signalfd, timerfd and masters; a unix socket by its inode | `strace -yy` |
| Missing: `FIOSETOWN` and its kin, `SOCK_RAW` of `AF_UNIX`, `IP_PKTOPTIONS`, and the options for sending multicast | strace, `resolved-stream`, seven of libuv's |
| Missing: `lo` as a virtual device with a `uevent`, and `ip_forward` | `udev-format`, `udev-spawn`, `sysctl-util` |

## What still differs
strace and systemd [were run again later](a-compiler-teams-trial.md#the-suites), after three more of these were mended.

| tests | want |
|---|---|
| strace's `inet-cmsg`, and the `trace_*` tests that draw it at random: four in the last run | IPv4's header options |
| `prctl-mce-kill`; `clone-flags` | `PR_MCE_KILL`; `CLONE_FS` without `CLONE_VM` |
| `filter_seccomp-perf` | that a filter makes a traced program five times faster. It was three |
| 89 that skip | a dump of netlink's own sockets |
| systemd's `capability`, `netlink`, `network`, `resolved-link`, `socket-netlink` | raw sockets, generic netlink, and more of rtnetlink |
| `procfs-util`, `sd-device` | to write `pid_max`; `/sys/dev/char` |
| `fiemap` and `mount-util`, which Linux skips or fails later | `FS_IOC_FIEMAP`; `MS_SHARED` |
| CPython's `test_socket` | UDP-Lite. The end of its log, which is all that was kept, names no other case |

Two more of GLib's, the benchmarks `performance` and `reference`, need more than 60 s, and then pass. CPython's `test_venv`, `test_ensurepip` and `test_sysconfig` lack packages. GLib's `utils-isolated` and libuv's `fs_copyfile` fail on Linux too.

## Wrong guesses
- 717 of strace's tests failed at first, and it looked like one bug of ours. strace 6.13 has no name for `riscv_hwprobe`, which glibc 2.41 calls, and so prints it whatever the filter. Our copy was given the name.
- 18 of libuv's failed because two ran at once, on one port.
- Both slow kinds of `multiprocessing` ran out of time in `test_thousand`, which looked like a lost wake-up. Alone it takes 32 s, and with 700 s both files pass.

## A second tester, from the manual alone
All of it ran on 4 kernels and three cores of a busy host. The judge was the host's x86-64 Linux.

| tried | result |
|---|---|
| `unshare`, `nsenter`, `ps`, `pkill`, `lslocks`, `fuser`, `lsns`, `strace -f`, orphans, pid 1's signals, three levels | as on Linux, but that `/proc/self/cgroup` is empty. `bwrap` works; the host had none to compare |
| the same, and `make -j8` of 25 files in a namespace, through 8 kills, and once with all four instances down for two minutes | the same objects each time |
| a program that prints some 70 answers with pids in them, in a namespace, across kernels | one was wrong (below). Absent: `set_tid`, `NS_GET_PID_*`, the `lock:` lines of `fdinfo`, `/proc/PID/sched` and `timers` |
| one seed, for a script with `make -j4` that prints pids, inodes and times | after the fixes, one output in 32 runs: 20 quiet, 8 beside other jobs and kills, and 2 each on new chips with 1 and 3 host cores |
| Peterson's lock in relaxed atomics, with no barrier at the start, by `rvwmo` | found in 20 runs of 20 at 1,000 and 10,000 rounds, but **6 of 20 at 100**. With fences, or without `rvwmo`, in none |
| a plain increment in four threads, 10,000 rounds, by default | 20 of 20, and qemu-user 3 |

| was wrong | now |
|---|---|
| A queue's `NOTIFY_PID` was the chip's | The queue's home translates it for the reader |
| The signal of `PR_SET_PDEATHSIG` had no sender, in any namespace | It has the parent and its user. The search for untranslated pids could not find this one, which was never filled in; the comparison did |
| A seed's labels went by inode alone. A young chip's streams and pipes have small inodes, as files in `/dev` and the image do, so one seed printed 130 under `run` and 213 under `exec` | Pipes, sockets and files of no type are labelled apart. To go by the device is exact, but `getdents` and `readlink` do not know it. The price: in a seeded job `/proc/locks` has another inode than `stat` for a locked pipe |
| Free ports, names of unbound unix sockets and System V identifiers differed for one seed, and nothing said so | The job says so, and for a terminal's number too. Network and IPC namespaces of its own would fix them, but would cut it off from the chip's other jobs |

Free space, and what other jobs do to `/tmp`, still reach a seeded job without a note.

**`huge_tables_harm_nobody_else` fails on 8 kernels in a cap of 12 GiB, and not for want of memory:** the group peaked at 1.3 GB, and nothing was killed.
The cap is the default of `--host-memory`, a kernel's tables are bounded by a quarter of the guests' part of that, and descriptor 1,048,575 needs 2 GiB of it. So `dup2` gives `EMFILE`.
In the same cap it fails with `--host-memory 12800MiB`, and passes with `13GiB`.
