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

## After 77dde77d
A second tester, a model that wrote none of that work, tried it on three busy cores as it arrived. Linux, qemu-user and a build of 77dde77d were the judges. No confirmed write was lost.
Four of the fixes had each made something worse, and the first cure of one gave a wrong answer.

| fault | in 77dde77d | outcome |
|---|---|---|
| With `--host-memory 200m`, `cat big >file` hung for good, as did `attach` after a write of 256 KiB. The client waited for the rest of a write, for which [ad6](bugs/ad6-streams-pass-host-memory.md)'s credit was too small | no | Mended: `TestLargeCallsOnStreamsOfASmallHost` |
| Beside a printer whose reader took 80 KB/s, a process that printed nothing made 1 of 200 writes in 20 s. Beside one with a fast reader, 8 MB took 24 s | 0.6 s; 1.0 s | Mended: 1.5 s and 1.2 s |
| That fix, as the tester had proposed it, let a lock go past a slow reader. Two blocks that were printed under `flock` were mixed in 60 runs, with status 0 | no | Mended: `TestASlowReaderGetsBlocksWholeUnderALock` |
| After [st1](bugs/st1-another-job-misses-output.md)'s fix, `grep` never reached the end of another job's busy log | 1.9 s | Mended: 0.7 s |
| `lseek` with `SEEK_HOLE` gave an old end of a file that the host was writing, about once in 100 | not tried | Mended |
| `umount` of a folder just after its job was busy 17 times in 40, for the retained descriptors | 1 in 40 | Mended: 0 in 20. Its author still saw 1 in 20, until [qa2](bugs/qa2-umount-is-busy-after-a-job.md) |
| For a user who is not root, `tar x` of a read-only tree fails in a set-gid folder | it worked | Mended later: see [bk6](bugs/bk6-widening-undoes-the-hosts-chmod.md) |
| `ls -l` waits while another job's client is stopped, if that prints to a file there. `jobs` shows no wait | not tried | The manual has the wait |
| `riscv64` ignored a drain, so 167 tests failed with 125 during an upgrade | no drain | Mended: it waits as `exec` does |
| Under a seed, new files had the real date and the clock had 2033, so a right test failed | no seeds | Mended. But `cp -p` of such a file then dates its copy 2033 on the host |
| A program of the host's that a guest starts has pipes for its files. So it succeeds with `>/dev/full`, and its appends by name overtake those by its stdout. It does not inherit ignored signals | refused | The first is mended. The others are limits |
| The host and a job write different bytes of one file without rest, and the server is killed: status 125, and up to six needless copies | also | Open. Nothing is lost |
| Writing and reading in turn a file that the host keeps writing takes about 15 ms a round | 0.03 ms | Open. It is a cost of [ai7](bugs/ai7-open-files-show-appends-out-of-order.md) |
| For a user who is not root, `mv` of a read-only directory that the job has made, to another parent, gives `EACCES` | also | Mended |

One alarm was true. Under `rvwmo`, `pthread_rwlock_unlock` of Debian 12's cross library loses updates, and its code does lack the fence. That of GCC 14 passes.

| subject | what held |
|---|---|
| `rookery check --load day`, with all faults, on 5 or 8 kernels | Seeds 2692596436, 4131821256 and 653343073: 137,807 calls, 76 faults. Every promise was kept |
| `rookery check --hosts 4` | Seeds 1160146769 and 821680551: 47,557 calls, 22 faults. Every promise was kept |
| `rookery check --load build,day` | Seed 1448979534: 10,994 calls, 7 faults. Every promise was kept |
| `rookery check --load day` at 33c1d1b9, after the last of these fixes | Seed 1802439572: 20,479 calls, 10 faults. Every promise was kept |
| builds | 45 of `make -O -j4 \| tee`, each after an edit of a header, beside 71 commits of git, through 42 kills and pauses of kernels, servers and clients |
| running what a job has built | 120 programs that were written in ten ways, also by mappings and by writers that were killed, on each of two builds. None was busy or short |
| files that the host keeps writing | 38,000 rounds of seven ways to read and three to find the size, on three kernels, also through faults |
| retained files | 170,000 opens while the host replaced files and exchanged directories. Each descriptor stayed with its file. Three opens, in a run with faults, missed a file whose old directory was being removed, as a race on Linux can |
| streams | 18 ways to share stdin; pipelines of three jobs; jobs that print to each other's files; a stuck pipe; a terminal that is stopped, not read, or interrupted |
| an ordinary user | `tar`, `cp -a` and `mv` of read-only trees in seven ways, and git's `gc`, `clone` and `repack` |
| clocks | Four settings and a kill under a running job, and `down` and `up` with a wrong clock |
| drains | Two at once, one killed, one stopped, and through `down` and `up`. Four clients of `exec` lost no job in an upgrade |
| the queue | Twelve detached jobs that spin until a thirteenth has run, with the dispatcher killed |
| quick calls | 3 million random maps, faults, reads and calls of new code under a timer, equal to qemu-user's, also through three kills |
| seeds | 24 right programs of threads and processes under both memory models, and Go's tests of `sync`, `sync/atomic` and `context`. Each run repeated. 15 odd values |
| the host's programs | 38 lines of shell beside qemu-user, and twelve starts during a kill, each of which ran once |
| `rookery model` | 29 odd chip files, 11 bad records or paths, and a build on 22 chips. Half the clock doubles the time, and half the cores nearly so |

Not tried: rsync itself, `--connect`, folders on FUSE or NFS, a drain of many hosts, `binfmt`, and any chip of over eight kernels.

## After 146cbe8f
A third tester, a model that wrote none of that work, read the changes of folders, descriptors, pipes, signals and placement as they were committed, and tried them on four cores of a host whose load was 60 to 430.
Of the PID namespaces it read only a part. Linux and a build of 146cbe8f were the judges. **It found no loss, wrong answer or hang that the new work had brought.**
It found one old wrong answer, [an open file that lost its bytes](bugs/cb1-removed-open-file-loses-its-bytes.md), and mended it. It also found that two proofs claimed too much: see [the changed tests](changed-tests-of-0.4.md#after-146cbe8f).

| difference from Linux | in 146cbe8f | outcome |
|---|---|---|
| A writer of 9 MB whose reader on another kernel stops after 8.5 MB ends with 0, and on Linux with SIGPIPE | not tried; its pipes held 64 KiB | It follows from wide pipes, and the manual has those |
| A program with 17 MB of text shows about 15 MB more of RSS, and `mincore` has 15 pages after one was touched | 1 page | It follows from `large-programs`. `--memory 16m` took the spare pages back, and killed nothing |
| A script appends to its log every 30 ms. The server is killed, and the host at once renames the log: status 125, and the last lines are in the rescued copy | also, 16 times of 16 | The manual has it for a file that is open, and one that was closed a moment ago counts as such |
| After the host's `chattr +i`, an open for appending of a file that was open a moment ago succeeds, and the command ends with 125 | also | [Mended](bugs/qa3-immutable-file-is-opened.md) |
| Under `riscv64`, a program that catches a SIGHUP which it inherited as ignored never gets it | also | [Mended](bugs/qa1-nohup-hides-sighup.md) |
| Two jobs with one seed, whose arguments have the same last parts, have the same pid. So their `/tmp/x.$$` is one file | pids differed | By reading. It is the price of a run that repeats |
| `pause` in the routine of a custom instruction gives SIGILL | no routines | Open |

| subject | what held |
|---|---|
| random calls in a folder and in `/tmp`, beside the same program on Linux | 38 sorts of step, by threads and children on four kernels, with the host's edits in between: 65,000 steps in about 95 stories, through 300 kills and pauses of kernels and servers. Also without root, by `--connect`, and on three hosts. One story showed that bug. Another ended with 125, as documented, for an open file that the host moved while there was no server |
| the project's own stories | 16 seeds of `RandomCalls` and 5 of `RandomStories`, from 77000 |
| packs | `image prune` beside a chip that is up or down, packs that were removed or damaged, a lost server, `cp`, and an export |
| kept files | 13 things that the host or the job does just after six appends, on each of four kernels, all as in 146cbe8f. Three appenders and the host, while a job and the host rotate the log: 10,000 lines, each once. In one run each, the host saw a line after a median of 35 ms, where it took 240 from another kernel than the gateway |
| silence for paths | Seven ways to print, from three sorts of thread, and then four changes of names. In 200 stops of the client no name was ahead of its line |
| wide pipes | 190 streams of up to 10 MB, with moves, timers, polls, `splice`, `tee`, `vmsplice`, changes of size and second ends, a third of them through faults |
| escorts and enclosures | About 200 rounds of four threads that create files afar, at the limit of descriptors, or amid signals, forks, `exec` and exit; or of two that trade regions and probe the unmapped ones |
| what a compiler leaves to the next | 130 runs of one large program that patches its text, and puts other code and libraries at the same addresses. No stale byte or jump |
| signals of the clients | 126 cases of `riscv64` beside Linux, 68 of `exec` and `run` beside 146cbe8f, and a terminal's keys |
| PID namespaces | 21 scripts of `unshare`, `nsenter`, job control and fork storms beside Linux, and seven under a seed |
| sockets | every option up to 79 on six levels with ten lengths, and short netlink requests. No kernel halted |
| rolling | there, back and there again, on one host and on three at once, under a shell, a detached job with a lock, `exec` and `riscv64`. Then four times more, with `upgrade` killed at random and an instance restarted |
| custom instructions | from the manual: `x0`, floating point, `lr` and `sc`, counters, state, a signal's handler, threads, a report and `model` |
| claims | 24 kernels filled a disk of 1.4 GB twice. Each got `ENOSPC`, the files were right, and 373 MB stayed free. That was before the sum's margin changed |
| `rookery check`, with all faults | `--load day`, seed 256894444; `--load build`, seed 1566152710; `--hosts 4`, seed 3807418555; 12 kernels with `--load build,day`, seed 3516096078. 365,685 calls, and every promise was kept. After that bug's fix, `--load build,day`, seed 1546929438: 48,752 calls, and every promise was kept. It took 181 s, and the tester's own limit had ended a run before it at 170 s with no verdict |
| simulators | `kernel/fs`, `caps` and `vm` with seeds after 880000, and eight tests of `kernel` with three after 990000 |
| earlier reproducers | All 19 of wrong answers pass, and 70 of 72 of bugs. j4's ran out of time on the busy cores, and passed when it was run alone. t5's can no longer set its case up, nor with 146cbe8f |

Two alarms were the tester's own: arguments that x86-64 and riscv64 evaluate in other orders, and a probe of an unmapped address that a longer mapping had since covered.

Not tried: `image pull`, the live page, sbuild, FUSE, and any chip of over 24 kernels. So the new sharing of cores was hardly reached, since that needs a full host.

## After 091e1c92
A fourth tester, a model that wrote none of that work, tried each change as it was committed, on three cores of a host whose load was 30 to 120. Linux and a build of 091e1c92 were the judges.
**It found no silent loss, wrong answer or hang.** [promises-of-0.4.md](promises-of-0.4.md) has its record of clients, and the earlier releases.

| fault | in 091e1c92 | outcome |
|---|---|---|
| A job holds a folder's lock through `down` and `up`, or a rolling upgrade. The host's program takes it too, and an update is lost. The command names the file, and ends with 125 | also | A limit in the manual. It breaks P36 |
| A job opens a file of the host's only for writing, with no `O_APPEND`, and removes it. The server is killed. The next write gives `ESTALE` | also | It stays. Nothing is lost, and the manual now has the case |
| Without a user namespace, a job could have 478 files open for writing at a limit of 2,048 | 943 | Mended: `TestAServerThatIsBoundByModesHoldsAsManyFiles` |
| `exec --connect` while all hosts start says only "it has not joined the chip yet", three times | not tried | Mended: it names the hosts |
| `riscv64` cannot tell a signal to its pid from one to its group. So a child gets SIGHUP, SIGINT and SIGQUIT from both, and SIGTERM and an ignored SIGTSTP from neither | much the same | It stays. 10 of 116 cases differ from Linux, and 34 did |

| subject | what held |
|---|---|
| views in the ledger | 119 stories of single bytes by a job and the host, with stores, races, old values put back, and servers stopped or killed. None was overwritten unseen, and none gave a needless 125. The build before gave three in 34 |
| random calls in a folder, beside Linux | About 125 stories of 80 steps, by jobs on five kernels, a third through killed servers. 33 were of an ordinary user in a folder of another group. Besides that `ESTALE`, two ended with 125 as documented |
| with no namespace | Eight read-only trees through 21 kills of the server. The host ran 72 programs just after a job had written them |
| `chattr +i` | Set and cleared under a running job, and between jobs, for files and a directory |
| the end of a command | No wait beside other jobs, uncollected ones or daemons: 89 to 134 ms, and 84 to 118 before |
| times under a seed | 39 ways to change a file or not, in a folder and in `/tmp`. Each moved the times that it does on Linux, and three runs were equal to the nanosecond |
| threads and twins under a seed | 80 runs of a right program with spinning parents, 40 threads and spawns. Four like commands at once got names of their own, and said so. `make` with an edit was the same through a kill |
| emptied hosts | Detached jobs on three hosts that were emptied, killed and stopped needed no `attach` |
| clocks | The audit's `hosts-clocks`, seed 191584201: 10 faults, 7,053 calls |
| elections | `rookery check --hosts 5` with cuts, storms and late hosts, seed 2418200910: 69,702 calls, 30 faults. Every promise was kept |
| all together, at 0fa3b022 | `rookery check --kernels 8 --load build,day`, with 30 faults of 19 kinds. Every promise was kept |

One alarm was the tester's own. A job's write replaced the host's byte with status 0, but it had waited for the next server, and so came after.

Not tried: the models of cores, the live page, a real step of a clock, FUSE, and any chip of over 64 kernels under faults.
