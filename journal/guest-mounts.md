# Mounts and namespaces for guests

## The problem
`mount` and `unshare` gave `EPERM`. So bubblewrap, `unshare -rm` and any chroot that wants a /proc failed, as did tests of glibc and of the Linux Test Project that qemu-user passes.
The bar was that a mount is seen at once on every kernel, that nothing reaches another job or makes a `:ro` folder writable, and that a process which never mounts pays nothing.

## Where a file's mount is kept
| option | outcome |
|---|---|
| A number in `Volume` | Not built. Every message about a file has a `Volume`, and homes compare them, so each such place would have had to strip it |
| More entries in the job's list of folders | Not built. That list goes by directory and name, so `..` could not tell two binds of one directory apart |
| Beside the `Ref`, in a walk, an open file and a working directory | Chosen. It is a pointer, nil for a plain job, and no home of a file hears of it |

Rights stay in the `Volume`, so a mount can only take some away. The danger was elsewhere: with `--mount a:/job --mount a/b:/job/b:ro`, an unmount of /job/b or a plain bind of /job shows a writable `b`.
Linux locks such mounts. That would have refused `mount --bind /dev`, which has /dev/shm on it, and a rename can get round it. Instead an empty, made-up directory lies beneath each mount that a job is given.

## Where a table is kept
| option | outcome |
|---|---|
| In each process's attributes | Not built. A change would have to find every process, while they move |
| One for each job, pushed to all kernels, as settings are | Not built. Each of a sandbox's dozens of mounts would wait for every kernel |
| One for each namespace, homed where that was made, and granted whole | Chosen. A sandbox that sets itself up has no grant to recall |

Only a job's first namespace needs a message to every kernel, once, since its processes do not know that they have one. `pivot_root` tells no process either: the table lists its pivots, and a root follows those made since it was entered.
A user namespace's maps are written once, so each thread has a copy in its credentials, and looks for a newer one only while a map is missing. `Capable` became false there, so a check that was overlooked refuses.
A tmpfs is a named volume with no name, which gave it a size and a way to be freed.

## What was guessed wrong
- **That a walk could keep the table that it began with.** The race looked harmless. Its test failed within 120 seeds: an open and an `umount` both succeeded, and left a descriptor in a tmpfs that had been freed.
  A call now counts as a use of the mount in which it ends, by the current table. `spec/mounts` was written after that, not before, and finds the old rule in a dozen steps.
- **That a second devpts needed only another device.** glibc's `tst-ttyname` makes names collide, so each now numbers its own terminals from 0.
- **That a mount point could be known by its name.** One that was given as `.` has none, and could be removed. Random calls beside Linux found that, and none of the written cases had.
  At first 175 of 300 sequences of 250 calls differed. Then 2 of 3,000 did, but only since the sequences had stopped unmounting their own root, and took some errors as alike. [ak10](bugs/ak10-mounts-give-other-errors.md) made them strict again.

## Costs
Nanoseconds a call, on 8 kernels, as the range over three runs of the best of twelve rounds.

| | before | a plain process | after `unshare(CLONE_NEWNS)` |
|---|--:|--:|--:|
| `stat` of four names in the image | 1,550 to 1,660 | 1,530 to 1,820 | 2,150 to 2,440 |
| `open` and `close` of the same | 4,270 to 5,210 | 4,270 to 5,080 | 5,810 to 6,980 |
| `creat`, `close` and `unlink` in /tmp | 8,020 to 8,170 | 7,530 to 8,820 | 10,700 to 11,600 |

The last column was taken before calls counted as uses. Its `stat` took 3,660 to 4,090 until it skimmed the image's directories, as a plain walk does, and tested a serial number before it hashed a whole `Ref`.
A quarter of the day, for 6 s on 8 cores, took 8.47 to 8.86 µs of CPU a change in three runs each, both with all this and without.
On 64 kernels, `bwrap --ro-bind / / --dev /dev --tmpfs /tmp --unshare-user true` took 30 ms, against 3 ms for `true`, and 200 at once took 1.0 s.
A name in the top directory of a tmpfs costs a round trip: 200 µs to make and remove. A change copies the table, so filling one with 2,048 mounts took 2.3 s.

## Not built
A PID namespace could keep the chip's numbers and show only its first process as 1. But over 200 lines of the system calls handle an id, futexes keep them in guests' memory, and one that was missed would be a wrong answer.
Propagation would need one change to take its turn at several homes. Both were refused, until [PID namespaces were built](pid-namespaces.md).
`fsopen` and its family give `ENOSYS`, at which util-linux falls back to `mount`. A part of them would have ended that fallback.
