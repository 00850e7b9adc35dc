# Suites and builds that were run outside the test suite

These are the runs behind [docs/compatibility.md](../docs/compatibility.md), as they were recorded. None was repeated after the new commit path and live folders.

## Larger suites, which `./test.sh` does not run

Each ran on 8 kernels and under qemu-user 7.2, in the same Debian 13 tree. Of the 9,902 cases that pass under qemu-user, 9,895 pass
here: 99.9%. The table is of commit 8b1ae61, on a host that was shared and overloaded.

| suite | cases | pass under qemu-user | of those, pass here | pass only here |
|---|--:|--:|--:|--:|
| Python's test_os | 366 | 305 | 305 | 3 |
| Python's test_threading | 211 | 207 | 207 | 0 |
| Python's test_subprocess | 344 | 290 | 290 | 13 |
| Python's test_mmap | 50 | 40 | 40 | 0 |
| Python's test_signal | 57 | 52 | 52 | 1 |
| more of Python's tests of the OS | 2344 | 1916 | 1915 | 34 |
| stress-ng --verify | 63 | 62 | 61 | 1 |
| bash, perl, git, cmake and ninja | 8 | 8 | 8 | 0 |
| Go's net | 306 | 253 | 252 | 0 |
| Go's os | 280 | 257 | 257 | 1 |
| Go's os/exec | 42 | 40 | 39 | 0 |
| Go's os/signal | 21 | 21 | 21 | 0 |
| Go's runtime | 511 | 383 | 383 | 0 |
| Go's sync | 53 | 53 | 53 | 0 |
| Go's syscall | 53 | 33 | 32 | 6 |
| Go's time | 183 | 180 | 180 | 0 |
| the rest of Go's standard library | 6025 | 5802 | 5800 | 2 |

A case is a top-level test. One that is skipped does not pass, and neither does one that is silent for two minutes (one minute or
less under qemu-user). Go's tests ran with `-short` and without the go tool, so those that need it skip on both sides. A stressor
passes if stress-ng exits with 0, which it also does after some complaints. The row of bash, perl
and the others is eight scripts of our own, in `test/compatibility/programs.sh`. To count again:

```
go build ./cmd/rookery
./rookery image debian rookery-suites --with python3,libpython3.13-testsuite,perl,cmake,ninja-build,git,stress-ng
go run ./test/compatibility /tmp/suites
```

### What passes only under qemu-user

| cases | here | why |
|---|---|---|
| Python: `test_unshare_setns`; Go: `syscall.TestUnshare` | skip | no namespaces |
| stress-ng: `pty` | fails | no `TIOCGLCKTRMIOS` |
| Go: `net.TestIPConnLocalName` | fails | no raw sockets |
| Go: `os/exec.TestFindExecutableVsNoexec` | skips | no `mount` |
| Go: `net/http/pprof.TestDeltaProfile` | skips | it wants a fight over a mutex within 20 ms, and for so short a time its threads take turns on one core. It skips under qemu-user on one core too |
| Go: `runtime/pprof.TestTimeVDSO` | fails, and has passed in other runs | a thread that only reads the clock got too few samples |

## Go's standard library, with no image

[The line in images.md](../docs/images.md#gos-tests), with Go 1.26, once, on 8 kernels: no test fails (`internal/platform` was run again, after `uname` was added), and over 60,600 tests and subtests pass. Under qemu-user 7.2, which could start the host's programs and no
riscv64 one, 60,104 pass. Of those, 60,065 pass here, and 10 more under other names, since they have an address in them. Three more have passed since a chip with no image has had `hostname`, `id` and `/etc/services`; only their packages were run again.
These are the other 26. None fails.

| cases | why they skip, or are left out | under qemu-user they pass |
|---|---|---|
| 18 of `internal/zstd`; `runtime.TestGdbAutotmpTypes` | they start `zstd` and `gdb` | only by starting the host's x86 programs |
| `net.TestIPConnRemoteName`, `TestIPConnSpecificMethods` | no raw sockets. `TestIPConnLocalName` passes by trying nothing | as root, by the host's Linux |
| `internal/poll.TestReadError/ErrNotPollable` | no `/dev/net/tun` | the same |
| `syscall.TestUnshare` | no namespaces, and no network but loopback | the same, and by starting the host's `cat` |
| 2 of `runtime.TestPallocDataFindScavengeCandidate` | no huge pages | by reading their size in the host's `/sys` |
| `net/http/pprof.TestDeltaProfile` | as above | on more than one core |

## The Linux Test Project, run outside the test suite

Its release 20260529 and the later commits up to 695827725, built outside this tree. Each test ran on a fresh chip of 4 kernels, at commit eb30ed6, and under qemu-user 7.2
in the same Debian 13 tree. The host was shared and overloaded. Tests that set the clock, load modules or use up a machine were left out.

| suite | tests run | pass under qemu-user | of those, pass here | pass only here |
|---|--:|--:|--:|--:|
| system calls | 1,481 | 773 | 754 | 184 |
| Open POSIX | 1,592 | 1,402 | 1,401 | 115 |

That is 97.5% of the first suite, and 99.1% of both. [Earlier counts](linux-test-project.md) are in the journal.
A test that skips itself, or takes over 45 seconds, does not pass. qemu-user was root of a user namespace with one user, so it fails most tests that need a second.
Both were shown the host's kernel configuration, so that they chose the same tests.

| what passes only under qemu-user | calls | POSIX | why |
|---|--:|--:|---|
| `epoll_wait10`, `link08`, `madvise01`, `mkdir03`, `mkdirat02`, `mount08`, `rmdir02`, `unlink10` | 8 | | they need `mount` |
| `unshare01`, `clock_nanosleep03`, `sysinfo03`, `timerfd04` | 4 | | no namespaces |
| `mmap12`, `pipe15`, `pidfd_send_signal03` | 3 | | `/proc` has no `pagemap`, `pipe-user-pages-soft` or `ns_last_pid` |
| `inotify09`, `timerfd_settime02` | 2 | | two threads spin to meet each other millions of times. Given 220 seconds, both pass |
| `name_to_handle_at03` | 1 | | it skips, for want of a flag of Linux 6.13 |
| `memfd_create04`, `mmap` 13-1 | 1 | 1 | they skip, as on a Linux with no huge pages, or with `noatime` |

Of the tests of system calls that qemu-user does not pass, 236 fail here too, and the rest pass or skip. 176 of them want a block device. The others want namespaces, `ptrace`,
a real-time policy, a mix of `clone`'s flags, or a call, option, file or tool that is missing. Of Open POSIX's, 32 want a real-time policy, and one sleeps for longer than we waited.
With `mount` and the device made to do nothing, 47 of 108 such tests pass. `fallocate05` showed that `fallocate` reserved nothing, which it now does; that test has not been run again. The others that fail need
what the mount would have done, such as be read-only, or something that is missing. Three ran out of time. `inotify03` waits for the event of an unmount, and `statx11` looks for ever for its device in `/sys/block`:
with the same stubs both hang on Linux too. `writev03` runs for 75 seconds by design, here and on Linux, and then passes.

Three kinds of test passed in this run and have failed in others. `epoll_pwait03` and its like allow a sleep to be about half a millisecond late, and `clock_gettime04` allows 5 ms between two
readings, which [Linux too fails on a crowded host](watches.md#a-thread-that-reads-the-clock-over-and-over). The threads of `sigwait` 6-1 add to one counter with no lock, and a count that is lost makes it wait for ever.

## Real builds, run outside the test suite

These are Debian 13's source packages, built with `-j16` or more on 16 to 64 kernels. "The same" is byte for byte with qemu-user 7.2 in the same image,
apart from logs, files that hold a time or the host's name, and what the tool itself varies from run to run.

| build | result |
|---|---|
| Linux 6.12, `tinyconfig` | all files are the same. `vmlinux` was the same again while 21 instances were killed, one after another |
| hello, by `dpkg-buildpackage` and fakeroot | the two `.deb` files are the same. With the System V `fakeroot`, [twenty builds](system-v-ipc.md) on 64 kernels gave the same bytes as each other |
| zstd by meson; libuv by cmake; ninja by cmake, with a precompiled header | the same |
| lz4 by `gcc -flto=jobserver`, ccache, mold, and clang with ThinLTO and lld; links of 200 MB by ld, lld and mold | the same |
| a workspace of cargo's; OCaml by dune; gfortran with OpenMP; `git gc` and `clone`; Python's `multiprocessing` | the same |

| a package's own tests | result |
|---|---|
| git (55 scripts, 3,119 tests), tar (195), and after `autoreconf` GMP (199) and jq (6) | all pass |
| GNU make | all pass but two, which fail under qemu-user too, since root may write anywhere |
| sed, with gnulib's tests | 206 pass. One fails for that same reason |
| coreutils | 461 pass and 196 skip. `rm/no-give-up` needed a second user, which there was not then. `misc/tee` hangs if its reader is slower than ten seconds, which it was once on an overloaded host |
| bash | differs from what is expected only for want of locales, a terminal and, then, a second user, and in what qemu-user shows too |
| libuv | 409 of 444 pass. 28 more do under qemu-user: 19 need inotify, 4 options of UDP, 2 out-of-band data, 2 that `SO_REUSEPORT` shares the work out, and 1 the name of another thread in `/proc`. Inotify and that sharing have been added since, and these tests not run again |

A `configure` may answer otherwise than under qemu-user: GNU make's finds that `posix_spawn` reports a failed exec, as it does on Linux.

## Other programs that were tried

Each of these did one small job rightly on 8 kernels: clang with lld, gfortran, rustc, Go's toolchain, javac and java, node, ruby,
autoconf with automake and libtool, meson, ccache, DejaGnu and expect, `gcc -flto`, OpenMP, gcov and gprof, UBSan, AddressSanitizer,
 sqlite with four writers, rsync, tmux and `script`. Fifteen of those jobs were run again while twelve instances were
killed, one after another, and all succeeded.

All 257 stressors of stress-ng's `os` class ran for a second each on 5 kernels. None hung, and none halted a kernel. Twenty failed, and
about fifty skipped themselves. All but one of the failures want something that is missing. `full` wanted a wild `lseek` on `/dev/full` to succeed, which it now does.

# The tables that the manual had

## What `./test.sh` checks
| test | result |
|---|---|
| Lua 5.4.7 and zlib 1.3.1, by `make -j8` on 16 kernels | the same files as under qemu-user |
| `xz -T16` and Go's compiler, on 1 kernel and on 16 | the right output |
| GCC 12's C torture tests | all 1,577 that qemu-user passes. Fewer than 16 cores run a sample |
| Go's short tests of `sync`, `math`, `time`, `os` and related packages | pass |
| [guest/tests](../guest/tests), over 550 cases, and 3,600 random calls on files | as on Linux |
| 20,000 [random calls with odd arguments](../test/testdata/odd/odd.c), on files, mappings, `execve`, terminals, sockets and `wait` | as on Linux. Of two faults in one call, Rookery may name the other |

## Beside qemu-user 10
Each test ran once under qemu-user 10 and once by [`rookery riscv64`](../docs/testing.md), on the default chip of `up`. [The journal](drop-in.md) has the method.

| suite | tests | pass under qemu-user | pass here | pass only under qemu-user |
|---|--:|--:|--:|--:|
| GCC 12's `gcc.c-torture/execute`, at `-O0` and `-O2` | 3,280 | 3,271 | 3,271 | 0 |
| glibc 2.36, in 14 directories from `dirent` to `time` | 1,097 | 994 | 1,062 | 2 |

Those two skip themselves: `tst-mount` for want of `fsopen`, and half of `tst-ttyname`, before there were PID namespaces. `tst-execveat` and `tst-thread-affinity-pthread2` were run separately, and the latter can time out on an overloaded host.
With a kernel killed every 2.5 s, GCC's verdicts stay the same. So do 256 of 258 of glibc's: the other two exceed their own limit of 20 s, as they do under qemu-user.

Each test of the Linux Test Project 20260930 ran once by `rookery run --kernels 4`, and once under qemu-user 10 as root of a user namespace. [The journal](linux-test-project.md#beside-qemu-user-10) has the method.

| suite | tests | pass under qemu-user | pass here | pass only under qemu-user |
|---|--:|--:|--:|--:|
| the Linux Test Project: system calls | 1,525 | 781 | 976 | 11 |
| the Linux Test Project: Open POSIX | 1,588 | 1,426 | 1,511 | 2 |

Two of those, `clock_gettime04` and `shm_open_23-1`, pass on quiet cores, but can miss a limit of time on a crowded host.
The others need `fsopen`, PID or time namespaces, huge pages, access times, a Linux later than 6.12, or something that `/proc` lacks.

## Larger suites
These were last counted before release 0.2.0, against qemu-user 7.2. [The journal](compatibility-runs.md) has the method, and each case that differs.

| suite | pass under qemu-user | of those, pass here |
|---|--:|--:|
| Python's tests of the OS, stress-ng, and Go's standard library | 9,902 | 9,895 |
| Go's standard library [with no image](../docs/images.md#gos-tests), with subtests | 60,104 | 60,078 |

Of their own tests, strace fails 8 of 1,407, systemd 13 of 322, libuv 1 of 444, GLib 1 of 324, and CPython 4 files of 480. [The journal](five-suites.md) says why, and which of them a riscv64 Linux fails too.

Builds of Linux 6.12, and builds by `dpkg-buildpackage`, meson, cmake, ccache, mold, clang, cargo, dune and gfortran, have given the same bytes as under qemu-user.
The test suites of git, tar, GMP and jq have passed. Java, node, ruby, sqlite, rsync and tmux have each done a small job.

## How Go's standard library is run with no image
Only under [`riscv64`](../docs/testing.md#the-hosts-programs) can a guest start the host's programs, and some tests of Go's standard library start `go`. For those, mount a riscv64 toolchain too:
```
export GOARCH=riscv64 R=$(go env GOROOT) T=$HOME/go-riscv64; go build -o $T/linux_riscv64/ cmd/{go,gofmt,compile,asm,link,vet,cover}
go test -short -exec "rookery run --mount $R:ro --mount $T:$R/pkg/tool:ro --mount $T/linux_riscv64:$R/bin:ro -e PATH=$R/bin:/usr/bin" std
```
