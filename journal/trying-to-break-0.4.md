# Trying to break 0.4.0

A tester who wrote none of the code used the real programs from the manual, on a saturated machine. The folders and streams were first tried on a merge of their branches, and then on main.
No confirmed write was lost. Eleven faults were found: four are mended, three are meant or were wrong only in the manual, and four are open.

## What broke
| fault | in 0.3.0 | outcome |
|---|---|---|
| The recipe for a build in a volume copies with `cp -Ru`, which dates every file anew in no order. Stale objects of a local build then pass for up to date: 6 and 7 of 9 were old, with status 0. A new mode is not copied | no recipe | Mended: the recipe copies oldest first |
| `cp JOB:. saved` from an absent folder gives bytes that the host has replaced, and lacks its new file, with status 0 and no word | also | [Mended](bugs/waiting-for-an-absent-folder.md) |
| Ctrl-C or `--timeout` of `exec --in` on an absent folder says that the chip does not answer. After Ctrl-C the visitor stays in `jobs`, with no process. The words are the same for a job whose server is stopped, and a shell on a terminal loses its client | only the latter | [Mended](bugs/waiting-for-an-absent-folder.md) |
| With a stopped server, `jobs` shows `blocked` after 17 s, where the manual said two | not within 60 s | The manual has the figure |
| A process that a job leaves goes on writing the client's folder after the job was collected, and the background server stays. The manual denied both | with `--state` only | It is meant, and `TestAProcessThatOutlivesItsJobKeepsItsFolder` wants it. The manual is corrected |
| `truncate` of `/proc/self/fd/N` gives `EINVAL` for a removed file, if N was itself opened through `/proc` for reading | also | Mended: only what `cap_derive` has made limits a call by its path. `O_TRUNC` and `execve` had the same fault. `Guests/edges/calls_by_the_path_of_a_reopened_descriptor` |
| A job waits for a watchdog's `sleep`, or for a server with a timer and a log in the folder. If stderr was no terminal, nothing said why | it gave up | The wait is meant. Not tried again on the last build |
| `riscv64` does not say why it refuses a program of the host's that the image lacks, such as `m4` | not tried | Mended for every program of another architecture: `TestNoProgramOfTheHostsIsSwappedForTheImages` |
| The background server kept the `ulimit` of its first client, so a later job failed with `EFBIG` | no | Mended |
| `logs -f` blamed full output for a wait in `fstat` of stdin | no such wait | Mended |
| `riscv64` refused `tar`, `gzip`, `getconf`, `flock` and `patch` | not refused | Mended: `TestTheImagesArchiversAndSmallToolsStandIn` |

## What clients sent and got back
| run | size | result |
|---|---|---|
| Recorded stories on four chips: one with no hosts' ports, and of one, three and five hosts | 2,968 records, 46 faults | Three stories were flagged, all by the new contract: see below |
| `rookery check --faults kill-server,pause-server,kill,cut`, seed 3427687072 | 30,568 calls, 115 clients, 17 faults | Every promise was kept |
| Five jobs in one folder: counters under `flock`, git commits, renames, removed open files and appends. Once with `--state` and once with `--connect` | 762 steps, 50 kills and pauses of servers, kernels and clients | Each step was there once, in order, and `git fsck` was clean |

The stories' judge was written for 0.3.0, and was not changed.
- `conflict`, 6 times, wants a detached job to miss the host's edit. Its server now stays, so the job sees the edit, and the file is what Linux would leave.
- `old_size`, 8 times, wants `fstat` of stdin to answer with no client. It now waits. It was left out on two of the chips, with the other two stories of known issues.
- `logs` does not know the new note that a job waits for its folder. With that line taken out of the record, it passes.

## What held
| subject | tried |
|---|---|
| the background server | two users, other groups and umask, a removed binary, SIGTERM, `image prune`, a moved and a removed folder, a full disk, a restarted host, a revoked key, and 97 starts that raced each other or its end |
| an absent folder | `cp` of changes that the host lacked, `export`'s refusal, `attach` on a host, `kill --discard`, a laptop that slept 20 s while its folder was edited, and the loss of the entry host and of the folder's host |
| descriptors | 20 folders at a limit of 600: 13 ran, 7 were refused with the reason, and none hung |
| streams | 20 kills of `riscv64`, also of daemons, of mappings and of a stopped client: nothing was made later than 0.3 s after. Pipelines, `O_NONBLOCK`, a shared offset |
| earlier state | an upgrade from the build before this work, with an uncollected job; `down` and `up` amid writes |
| `--memory` | 19 shapes of private, shared and System V memory, with threads and forks on four kernels. The three that were over the limit were killed, and no other |
| `fork`, waits | 3,000 children on one core, and 5,000 threads. `sched_setaffinity` and `sysinfo` went on after half the instances had been paused for 9 s |
| `-L`, `-cpu` | 294 calls beside qemu-user 10 differed only where the sysroot has a directory and the host a file. Of 46 values of `-cpu`, none gave V where qemu-user gave none |
| reports | ten commands that could not start or had bad flags left the report as it was, and `compare` of four failed jobs. `status` of a chip that is down |
| calls | 90 lines of answers beside the host's Linux, on `#!`, epoll, `wait`, packet mode, sockets and `/proc/self/fd`. Only `truncate` differed |

## Not tried
`binfmt_misc`, a fork bomb, Ctrl-Z in a shell on a terminal, a kernel that is blocked while the others run, restores, and hosts' full disks.
The records were made before the last fixes, so the check after those is still owed.
