# System V objects are homed where they were made, and keys by hash

## The problem

`dpkg-buildpackage` on 64 kernels had packed a file with mode 755 for 644. With no System V IPC, the Debian image's `fakeroot` was the
TCP kind. Its programs tell a daemon of each `chmod`, each on its own connection, and wait for no answer. A daemon that lags takes them in the
wrong order, on Linux too. The usual kind has one message queue, and so one order.

## What we chose

Nothing below was built twice, so there are no figures for the alternatives.

**An object stays where it was made,** and every call is served there, as for a pipe. An identifier's index says which kernel that is. Indexes
are dealt out in turn, and a kernel that has used its share passes a creation on, so one process can still reach Linux's limit.

**A key is homed by hash,** and remembers one identifier. Each get confirms it at the object's home, so `IPC_RMID` is one step and waits for no one.
Homing a keyed object with its key would save that round trip. But on 256 kernels each has 16 of the 4,096 segments, so the seventeenth key
with one hash would fail.

**Whoever changes a semaphore makes the calls that this lets through,** waits for zero first. Waking all to try again would let one that waits for
zero miss it, behind one that raises the value.

**`SEM_UNDO` is kept with the set,** so an operation and its adjustment are one step. A thread only notes which kernels it has used, and tells its
process when it ends. The process has them undo before its parent hears. It costs no message until then.

**Attachments are reported late, and counted on demand.** Each mapping is one, so `fork`, `exec`, `exit`, `munmap` and `mprotect` all change the
number, and each would have had to wait for the segment's home. Instead a kernel reports afterwards, and a process that only moves reports nothing.
`IPC_STAT`, and any call on a segment that has been removed, first waits for an answer from every kernel, which comes behind its reports. So those
calls stand still while any kernel does. Pages are freed by the counting of capabilities, which asks nobody.

The first test of the count passed with that wait taken out: the report nearly always wins the race. A hundred exits in a row, with the simulator's
delays, lose it. The same loop then found that a mapping which is homed away from its process was freed after the parent had heard of
the exit. Each kernel of a process now counts its attachments out when it is dismissed, which the exit waits for anyway.

## What we measured

Debian's hello 2.10-5 was built with `dpkg-buildpackage -b -d -us -uc -j16 --rules-requires-root` and `DEB_BUILD_OPTIONS=nocheck`, on one chip of 64
kernels, up to four builds at a time, on a host that was shared. The last column is a `chmod` to 755 from each of three processes, four times over, and then to 644 from a
fourth, with the daemon stopped meanwhile, on 8 kernels.

| `fakeroot` | builds | different bytes in either `.deb` | wrong mode after a stopped daemon |
|---|--:|--:|--:|
| System V, as `image debian` now makes it | 20 | 0 | 0 of 10 |
| TCP | 6 | 0 | 10 of 10 |

So these builds did not bring the fault back even with TCP, and it is the last column that tells the two apart.

Some builds print `libfakeroot internal error: payload not recognized!`. `--strace` shows that the shell's handler for SIGCHLD has ended a `msgrcv`
with `EINTR`, as Linux's would, and that fakeroot then asks again. People see the same line on Linux.
