# Testing against Linux

## The choice
Each case in `guest/tests` is a C function that is first run on the host's own Linux, since a test that Linux fails says nothing about an
imitation. qemu-user is the reference only for cases that need RISC-V. Every case puts its two ends on different CPUs, which on Linux
changes nothing and on a chip puts a protocol between them. So the same file tests a call on 1 kernel and its protocol on 8.

## What each kind of test found
| found by | bug |
|---|---|
| a guest test | `mremap` did not shrink |
| a guest test, on 8 kernels only | `sched_setaffinity` on another thread returned before it had moved, so a caller in a loop changed the destination faster than room could be reserved: 24 moves in 10 s. It now waits, as Linux does |
| GCC's torture tests | `PT_GNU_STACK` was ignored, so nested functions crashed: 4 of 1,577 |
| Go's tests | `PR_SET_KEEPCAPS` and `/proc/sys/fs/pipe-max-size` were missing |
| a benchmark's counters | `unmap` of private regions made two page transfers each, and should make none. A writer at a page's home lost its grant to the next waiter before it could use it, for as long as readers kept coming. No test had failed, since in all of them the readers stop in the end |

The last is why `bench` prints messages and page transfers beside each rate: a count that should be zero is a sharper test than a time.

## Guessed wrong
- **That qemu-user could judge in CI.** Go's tests were at first run on both sides and compared test by test. Package `os` then hung under
  qemu-user, in one run of two, and one torture test never ends there. Go's tests now have to pass outright, and qemu-user gets a limit on
  CPU time, which a busy host does not affect.
- **That `revoke` measured a revoke.** Its holders only called `pread`, which is served at the capability's home. So nobody held a grant,
  and a revoke sent no message and took 0.05 ms. They now map what they hold too: 57 messages on 16 kernels.
- **That the race detector was cheap.** On the simulated kernels, which have no goroutines, it had not finished after eight minutes on a
  loaded host. It now runs only where there is something to race.
