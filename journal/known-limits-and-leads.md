# Known limits and leads

At 0b1bbdee a model listed 101 ways of failing that the documents, the journal and the tests admitted, and the models that tested that commit left suspicions. This is what has become of each.
An id has its file in [bugs/](bugs/README.md), which names its test.

## Admitted at 0b1bbdee
| id | what | outcome |
|---|---|---|
| K1 | Two old copies of a kernel's disks lose confirmed calls in silence | Fixed where a rollback hid what peers knew: it now refuses. `TestARollbackDoesNotHideTwoOldDisks`. Not tried: a real loss of power that also takes the last half minute of the new notes, which needs two syncs in a row before all output |
| K2 | After the folder's machine loses power, the replay silently undoes a host's edit that zeroed, restored or cut off bytes that the job had just added | Fixed in part, as s12. The rest is in test/open |
| K3 | That replay is a heuristic, tried only on ext4; it needs times of birth, and does not rewrite a file whose last link is outside the folder | Fixed where there are no times of birth. Not tried with a real loss of power, nor on xfs |
| K4 | Until a restored chip has every instance `up`, a disk or host of the abandoned history is believed over the restored ones | No bug, by reading: the restored folders are more old disks than the promise allows, and a host with one old disk must believe just such a stranger. Not run |
| K5 | Rot that moves no ctime leaves an instance `up` until it is read back (chunks | Fixed: `up` has every file read back past the cache, and waits for that. `TestUpMendsRotBeneathTheCache`. `status` and a change of hosts still read only a part |
| K6 | A log that is cut short or zeroed passes for torn, and so acts as an unnoticed old disk | Fixed for logs that are cut after their instance has stopped cleanly. `TestLogsThatAreCutShortDoNotPassForOld`. Not tried: a cut between a crash and the next start, which takes a second sync after each to notice. With three seats it loses data only with two bad disks |
| K7 | While a folder is out of reach, `fsync` succeeds with the bytes only on the chip | Fixed while a folder's server restarts, and for output (v4). With no server to come it stays: [why](waiting-for-a-folders-server.md) |
| K8 | `salvage` may give files older than what was confirmed, and no output | Not tried |
| K9 | With `durability = "crash"` a reboot is a bad disk for each instance of the host, and a chip of 1 or 2 kernels has one copy | Not tried |
| K10 | After `upgrade` or `export`, the check of what an absent job read misses a host's change that a later one hides | Fixed in part. The rest is in test/open |
| K11 | Input that a killed client had read is lost, and up to 1 MiB of a terminal or device is consumed though the job never reads it | Not tried |
| K12 | If a folder's server dies in `rename`, `rmdir` or `symlink` (or `link` or `unlink` on another mount or overlayfs | No new attempt: see [who-won.md](who-won.md). In test/open |
| K13 | When that server dies, a program that `/proc` does not show silently stops sharing a job's removed temporary file | Not tried. In test/open |
| K14 | With no fault, a job misses what an unseen program writes to a file that the host removed within 50 ms of the job's open | Fixed, as s13 |
| K15 | A running job can go on reading old bytes after the host writes through a hard link that the server never saw (the rest of a P37 find | Fixed, as s15 |
| K16 | A guest reads rot in a mapped store file, translation or overflowed page that leaves no trace between two checks | No bug, by reading: Linux gives the same bytes through `mmap` or swap in each case that is left (rot-beneath-mappings.md). Not run |
| K17 | With no fault, a removed open file of a live folder keeps an mtime that the job set, where Linux moves it on | Fixed, as n314 |
| K18 | A job can see the host's changes out of order | Fixed, as s14, but for open files (ai7, in test/open) |
| K19 | A lock on a redirected stream that was taken with no client, or under an earlier one, succeeds and excludes nobody on the host | Fixed. `TestALockOfAStreamNeedsAClient` |
| K20 | A job's folder locks end with a serving client or the host while it believes it holds them | Fixed in part: the 125 covers the job's other folders. The lock still ends with a client that serves |
| K21 | While no server answers, a job is told that it won `O_EXCL`, `mkdir` or `unlink` though the host won too | Fixed while a folder's server restarts. The rest is in test/open |
| K22 | `make` misses a source with an old time, or saved during its compile, and the race lasts 50 ms to 1 s longer | No bug: Linux does the same |
| K23 | A mapping is not shared with the host, so one SQLite database in WAL mode is unsafe | Not tried |
| K24 | On FUSE and NFS a host's store through a mapping is missed until it is dated | Not tried |
| K25 | Another reader of a piped stdin can get the same bytes as the job (125) | Not tried |
| K26 | `attach` without its note in `$TMPDIR` can resume at the wrong place in piped input that repeats | Fixed. `TestAttachDoesNotGuessItsPlaceInAPipe` |
| K27 | With no client, `fstat` of a stdin file gives an old size | Not tried. In test/open |
| K28 | `sysinfo` and `/proc` totals count a kernel that is silent for 3 s with old figures or not at all | Not tried. journal/bugs/k26 proves that no answer in time can be right, and `TestSysinfoNeedsNoBystander` forbids waiting. It stays in test/open |
| K29 | `down` returns 0 while hosts run on | Fixed: `down` fails unless it knows that every member has stopped. `TestDownFailsFor…` (three), `TestDownSeesThatHostsOfItsOwnMachineHaveStopped`. Left: hosts that are reached only through local tunnels which have closed |
| K30 | Before Linux 6.10 a closed stream is taken for `/dev/null`, so writes to it succeed | Not tried. In test/open |
| K31 | False 125s | Not tried |
| K32 | A modelled time that is not marked unsound can be twice too slow, or miss a wait or a brief fight over a page | Not tried |
| K33 | The host sees side effects | Not tried |
| K34 | In a folder, `chown` and attributes outside `user.` succeed but stay on the chip, and a FIFO or socket does not connect to the host | Unchanged: [why](waiting-for-a-folders-server.md) |
| K35 | A loaded library is a snapshot, so later writes to its file do not show | No bug, by reading: POSIX and mmap(2) leave open whether a private mapping sees later writes. Linux does show them, so the row stays in the manual |
| K36 | Calls that pretend, though "none pretends": `ioprio_set` and tuning `setsockopt`s are only remembered | `mlock` and lowered IPC limits are fixed, ak11: `locked_pages_are_resident`, `lowered_limit_counts_the_objects_that_there_are`. No bug, by reading: `membarrier` neither offers nor accepts its rseq command; mounts say `noatime`; advice, priorities and tuning have no disk or network to act on; volumes do share one pool. Not tried: `mlockall` of existing mappings, and `vmsplice` |
| K37 | Status flags on a job's streams and a mode set on stdin succeed and do not reach the host | Not tried |
| K38 | `rookery riscv64` inherits no blocked signal and few ignored ones, and drops most descriptors above 2 | Fixed in part, ak12: `TestTheEmulatorDoesAsQemu/inherited_signals`. Go's runtime replaces the other actions (SIGPIPE) and unblocks others (SIGTERM) before `main`, with no public record. Pipes and sockets above 2 were not tried. In test/open |
| K39 | With a shard blocked, the time of `/tmp` can be 10 ms early | No bug: Linux dates files as coarsely |
| K40 | With mounts, 2 of 3,000 random sequences give another `rename` error than Linux, and `IN_UNMOUNT` can come late | Fixed, ak10: `rename_finds_a_loop_before_a_mount_point`, `watchers_have_heard_when_umount_returns` |
| K41 | Memory is sequentially consistent, so a missing fence passes here and fails on hardware | No bug: weak memory would be a new feature |
| K42 | Kernels are not hardened against an altered client, a user's too, and one false number in a frame can halt a kernel or crash an instance | Not tried |
| K43 | Any user's job can be root, and read, change or plant files in `/tmp`, `/root`, `/dev/shm` and every volume | No bug: isolating users would be a new feature |
| K44 | A restored backup brings revoked keys back | Fixed. `TestARevokedKeyStaysRevoked` |
| K45 | A revoked user keeps the store and `status` of a host that reaches no kernel, and no revoke can begin while the registrar is blocked | Fixed. `TestARevokedKeyOpensNoHostThatIsCutOff`, `TestARevokeEndsConnectionsWhileTheRegistrarIsBlocked` (which makes the revoke's first step, and blocks no kernel) |
| K46 | A user can fetch any file of a host's store by its hash | Fixed where the chip gave hashes away: the live page's sample had those of other users' programs. `TestASampleHasNoHashOfAnotherUsersFiles`. A hash is still the right to read its file |
| K47 | There is no quota | No bug: quotas for users would be a new feature |
| K48 | A link that a job left is followed when a later `--dir`, `--mount` or `--state` goes through it | No bug: Linux does the same |
| K49 | Whoever reads the chip's logs can work out `getrandom`, and addresses are never random | Not tried |
| K50 | Any user of the host can connect to a published port | Not tried |
| K51 | A remount does not bind a file that was open before the job's first mount, and no revoke reaches what was opened by name through a derived directory | The remount is fixed, ak9: `Guests/mounts/first_remount_binds_open_files`. By the code, an open that is under way from before the first mount until after the remount is still missed. The revoke is no bug: capabilities.md defines what is opened by name as a root |
| K52 | On a disk that files have filled, a small streaming process (`cat`) was killed | Not reproduced: see K79 |
| K53 | A stand-in host with no disk room, or with large pipes, sockets and tables, passes `--host-memory`, and Linux may kill its processes | Not tried. test/open/p2 stays |
| K54 | A kernel that panics or diverges halts for good, on each backup too | Not tried |
| K55 | With three seats, one lost host and another restarted stop a kernel until the first is back, though a majority is up | Not tried |
| K56 | On one host, a disk that can be neither synced nor read, with a second fault of its kernel, holds up all output | Not tried |
| K57 | If every copy of a used store file is lost, its kernel and all its jobs wait until it is imported again | Not tried |
| K58 | Two lost seats block a kernel, and with it `/tmp` names, all of a user's folders if it is their gateway, unmaps, inotify and other calls that ask every kernel | Not tried |
| K59 | `exec --in` and `cp` wait while a folder's host is lost, as do a job's unfetched names and new locks | Not tried |
| K60 | A kernel waits for its own instance if no host has memory to stand in, even after one pause on one host | Not tried |
| K61 | A leader with a rotten checkpoint waits if one backup needs it and the other is down | Not tried |
| K62 | On exactly five hosts a kernel with no quorum waits for a replacement | Not tried |
| K63 | On a short disk a process with no room for four copies can be killed, and a mapped store gets SIGBUS even where the disk could have taken it | Not tried |
| K64 | On overlayfs, `touch` of a mapped store file ends the instance, which is replayed | No bug: it costs only time. With the store on overlayfs and every file touched under a job, `run` gave the right output and 0 on 1, 3 and 8 kernels |
| K65 | `replay` can wait for a host that goes away during a fetch | Fixed. `TestAReplayDoesNotWaitForAHostThatGoesAway`. Not shown on the real programs |
| K66 | While a threaded process reads a pipe, socket or shared offset, even non-blocking readers wait | Not tried |
| K67 | `strace -c` 6.13 crashes in a guest | Not tried |
| K68 | Running guests on a minority side go on past two seconds under overload, after a pause, behind a one-way cut or with wrong clocks | Not tried |
| K69 | Two glibc verdicts are worse than qemu-user's (`tst-mount`, `tst-ttyname`), two more time out under kills, and 13 of the Linux Test Project pass only there | Not tried |
| K70 | Under overload work does not slow alike | Not tried |
| K71 | Nothing is freed while the store has a 0.1.0 chip (as every upgrade from it leaves) or any instance is down | No bug: it refuses before harm. After an upgrade from 0.1.0, `image prune` ends with 125 and names `previous`, and works once that is removed. The other two parts were only read |
| K72 | A job ends, and drops its children's later output, once they have worked for a minute, slept 10 s or waited 1 s | Not tried |
| K73 | A client that is out of touch for two minutes can be refused, loses its connections, misses events, and with `--rm` loses its job | Not tried |
| K74 | A client that has seen more than a restored chip holds loses its job | Not tried |
| K75 | The host can start a program that a job has open for writing, and the job then ends with 125 | Not tried |
| K76 | `readlink` of `/proc/PID/fd/N` fails with ENOMEM after many renames of links, or 4,096 removed directories | Reproduced beside Linux; no fix was tried. It is an error, not a wrong name. Now in test/open |
| K77 | A take-over on an overloaded host can make `sched_setaffinity` fail with EAGAIN | Not tried |
| K78 | Half of the hosts with wrong clocks move the date, and after it is set back the clock stands or runs slow | Not tried |
| K79 | `TestWhatOutlivesProcessesCannotFillTheDisk/attributes` failed in the last full run, and not in 38 more tries | Not reproduced in 72 more tries. The test now keeps its evidence |
| K80 | CI refused `TestPromisesOnHosts/4/slow-processor` once | Not tried |
| K81 | The soak's latency check failed in both whole runs | Not tried |
| K82 | `TestAStoreThatSwellsNothingIsNotRefused/heap` allows five minutes, where the reproducer allowed 15 s | Not tried |
| K83 | The cost test of `/tmp` is looser | Not tried |
| K84 | The random test of mounts no longer unmounts its root, and takes some errors as alike | The test is strict again. 67 of 1,000 seeds then differed, and now 4 do (39, 254, 735, 973; CI runs 1 to 6). Those make a whole file system read-only, which was not tried, and is in test/open |
| K85 | The audit's scene `folders` fails if `kill-servers` kills a host as a job starts there | Not tried |
| K86 | In `hosts-clocks` an instance was still catching up 120 s after a loss of power (P4, P14) | Not tried |
| K87 | In `hosts-crash` the chip was whole only after 82 s | Not tried |
| K88 | One instance held 449 MB under a `--host-memory` of 400 MiB after a volume was read | Not tried |
| K89 | An instance outlived `down` by 27 minutes after its disk was frozen | Not tried |
| K90 | Stalls of 6 to 12 s, and three lost runs on real hosts, were never explained | Not tried |
| K91 | A divergence in a lost leader's last window is seen late or never | Not tried |
| K92 | If another server takes over from a paused one, it cannot have the locks, and the job ends with 125 | Fixed for a pause of up to 30 s. A longer one still gives 125 |
| K93 | An `mprotect` that fails with EACCES leaves earlier mappings unchanged, where Linux changes them | Fixed: see n209 |
| K94 | An open that races the rename and remaking of a hard link may show the older name in `/proc` | Not reproduced: 1,500 opens racing `rename` and `link`, over all placements on 4 kernels |
| K95 | `rookery check` excuses the note of a lost folder server whenever one can have died | Not tried |
| K96 | The kills at every step of a lodging run in the simulator only, no longer on real processes | The scene is played on real processes again. It passed 20 runs of 20 |
| K97 | `tst-thread-affinity-pthread2`, `clock_gettime04`, `shm_open_23-1` and Go's `TestTimeVDSO` fail now and then, on crowded hosts | Not tried |
| K98 | The last fixes had no second reader, and some checks were not run | Not tried |
| K99 | Two of 13,000 simulated runs left a grant behind, and one run with mapped files had not ended after 90 s | Not tried |
| K100 | A crash while a chip's link in the store is remade hides the chip from `image prune` until its next `up` or job | Fixed: the link is renamed over the file. `TestAFollowedLinkIsRemadeInOneStep`. Not shown on the real programs |
| K101 | An import that removes a damaged store file can race with another that has just mended it | Fixed, with three more readers that had the same race. `TestNoNameIsTakenAwayWhileAnImportGivesNames`, `TestAFileThatIsMendedWhileItIsSentStays`. Not shown on the real programs |

## Leads
| lead | outcome |
|---|---|
| Hosts: `exec --rm` after a kill of its client and of all instances | Not tried. By reading, no seat is left that saw the socket close, so the job ends after two minutes of silence |
| Hosts: a lopsided layout just after five hosts lose one | Not tried. A fix changes the layout that stored decrees give |
| Hosts: `up` is not told of a failing rollback | Fixed. `TestTroubleIsToldThoughTheDiskFails`. Not shown through `up` |
| A removed volume gives its room back late | Shown once on the real programs, and fixed. `TestAnIdleBackupRemovesTheChunksThatWereDropped` |
| The commit: a chunk whose sync has failed; a rescuer that gets the error | Fixed with q3, by reading. `TestNoSyncHidesAFailedWriteBack` |
| The commit: a chunk that no checkpoint names is never scrubbed | Fixed with K5: `up` reads those too. The log can make such a chunk again |
| The commit: a restart on a short disk | Not tried |
| The commit: a rollback that fails for want of room | Shown on the real programs, and fixed. `TestARollbackThatCannotFitLeavesTheRoomFree`. A try that only just fails to fit still takes the room |
| The commit: rescue copies outlive a killed coordinator | Not tried. By reading it is so, and costs only room until the next cold start |
| The commit: a small process is killed amid restarts | Not tried |
| Hosts: up before the chunks are there | No bug, by reading: the seat then has the whole log, which makes them again. Not run |
| Hosts: a slow uplink | Fixed with w2. `TestInputCrossesASlowLinkOnce` |
| Hosts: narrowing needs no consent | Fixed. `TestNoSeatsAreGivenUpForAHostThatIsHeardAndWanted`. Not shown on the real programs |
| Hosts: holds on a host that is no member | Not tried |
| Hosts: `hosts remove` with too little room | Not tried. hosts.md has it as a limit |
| Hosts: a guest is killed after a host leaves | Fixed as aa2. `TestALostHostKillsNothing` |
| The outside: outage.go, giveup.go, key.go, `RemoveName`, `.wh..wh.plnk` | Fixed with z2, z3 and q3, by reading |
| The outside: life.go | Fixed. `TestALackOfDescriptorsEndsNoLife` |
| The outside: an ACL's mask stays in the mode | No bug: `tar` and `cp` without ACLs do the same. Not run |
| Memory: a trim beside a blocked reader | Fixed, ak13: `TestATrimWaitsForNoReader`, `spec/trims`. Shown in the protocol's rig, not on a real chip |
| Memory: `--memory` and a kernel that the job has left | Fixed, ak14: `TestAMemoryLimitNeedsNoKernelThatTheJobHasLeft`. Shown in a staged run, not on a real chip |
| Memory: a killed `fallocate` | Not tried. Since ah1, a file gives back exactly what it was charged |
| Memory: zeros through a mapping leave a page reserved | Not tried |
| Files: lines of a mapped stored file | Not reproduced since o3: 700 MiB mapped writable from another kernel took 195 and 201 MiB of anonymous memory under a bound of 200. Take-overs with such lines were not tried |
| Files: thawing on a full disk | Fixed, ak15: `TestAStoredFileCanBeMappedOnAFullDisk`. The reader was killed |
| Files: a link out of a read-only mount | Fixed, ak3: `Guests/mounts/no_link_leaves_a_given_mount_that_is_read_only` |
| Files: a tree renamed out of `/dev/shm` | Fixed, ak3: `Guests/mounts/no_name_leaves_or_enters_dev_shm` |
| Files: quotas for links and attributes | Fixed, ak4: `TestLinksAndAttributesCountAgainstAQuota` |
| Files: histories of truncations | Fixed, ak5: `TestAHistoryOfCutsGrowsOnlyWhileItIsReadAndIsCounted`. From reading: that test needs the new code, so it was not run on the old |
| Files: ended tracees | Fixed, ak5: `TestEndedTraceesCountAgainstTheirTracer`. Shown in the simulator |
| Files: seccomp | The shift is fixed, ak6: `Guests/refusals/filter_computes_as_on_linux`. Scratch memory was fixed as n315 |
| Calls: `lseek` and `sendfile` | Fixed, ak7: two cases of `Guests/refusals`. A terminal still cannot be spliced from, and a few failing calls give another error |
| Calls: `/proc/self/fd/N` of a socket or epoll | No bug: capabilities.md says that such an open derives a capability |
| Calls: locks on an eventfd or epoll | Not reproduced: eight calls of `flock` and `lockf` across kernels gave Linux's answers on 1 kernel and on 4. As on Linux, all such files share one inode |
| Calls: u1 by `lend` and `ReadyFor` | Fixed with u1, in `lendAll`, by its journal. A wrong guess of the keeper was not tried |
| Calls: a timer's signal between kernels | Not reproduced: 300 execs under a timer on a distant process's CPU clock, on 0.2.0 and now. The fix of u2 drops such a signal by its id |
| Calls: `RoamWith` | Not tried |
| Calls: a requeue to another home | Fixed, ak1: two cases of `Guests/wakes`, `spec/requeues` |
| Calls: a requeue with no `Sight` | Fixed, ak1: `TestARequeueTakesNobodyWhoSleepsOnALaterValue`. From reading: that test needs the new code |
| Calls: ESRCH after a lock's owner ends | Fixed, ak2: `Guests/wakes/newcomer_queues_behind_the_heir_of_an_owner_that_has_ended` |
| Calls: masked `vslidedown` | Not tried |
| Limits: `--memory` while a kernel is silent | Fixed with r1, by reading: a job that grows is held until it has been judged. Not run. See ak14 |
| Limits: a kill that did not happen | Fixed, ak8: `TestOnlyKillsThatHappenAreReported`. Shown in the simulator |
| Backups: an upgrade fails after `umount -l /proc` | Fixed: `TestOddJobsGoThroughAnUpgrade` |
| Backups: an upgrade brings back a file that a FIFO replaced | Fixed: `TestOddJobsGoThroughAnUpgrade` |
| Backups: an image whose `/etc` is a file or a loop does not import | Fixed: `TestAnImageWhoseEtcIsNoDirectoryGetsNoNames` |
| Backups: another `--image` does not name the jobs that lose the chip's | Fixed: `TestOddJobsGoThroughBackups` |
| Backups: any user's key may send Progress for any journal | Not tried. By reading it is so; it takes an altered client |
| Backups: `upgrade` moves the operator's files | Fixed as t14: `TestAnUpgradeRemovesNoFileOfTheOperators` |
| Backups: carried jobs that are collected on different hosts repeat changes | Fixed as t5, since the chip keeps the progress: `TestCarriedChangesAreMadeOnce`. Not tried from two hosts |
| Backups: `give-up` fails on files in a hidden `/root` | Fixed as t12: `TestSharedFilesGoThroughGiveUps` |
| Backups: an export with status 1 replaces the last good archive | Fixed: `TestAnArchiveWithChangedFilesReplacesNoOther` |
| Backups: an export takes down a chip in use | Fixed as t13: `TestAnExportStopsOnlyAChipThatNobodyElseUses` |
| Backups: a later job's unfinished changes get into a finished job's record | Not tried |
| Backups: an interrupted upgrade leaves up a chip that was down | Not tried. By reading, `stopOld` now takes it down again |
| Backups: `salvage` gives early mtimes | Fixed as ac3: `TestASalvageHasTheTimesThatAStatWouldCollect` |
| Backups: hosts serve a part if the one with `--from` dies | Fixed as t11: `TestNoHostServesAChipThatIsHalfRestored` |
| Backups: Ctrl-C in `give-up` sets the chip aside, and leaves `unfinished.json` | Fixed as t12 and t15: `TestAnOldSalvageReplacesNoChipThatHasGoneOn`, `TestKilledGiveUpGoesOn` |
| Backups: `give-up` goes on when `--into` fills up | Not tried. By reading, it now stops (`LacksRoom`) |
| Backups: one lost kernel drops every volume | Fixed, but for files directly in a volume's top: `TestAVolumesDirectoriesOutlastTheKernelThatNamedIt` |
| Backups: `upgrade` copies all behind the operator's links | Not tried. By reading, it has copied only the chip's own names since t14 |
| Copies: a tree into itself, a growing file, far times, drafts that are not synced | Fixed, with v1, s19 and s20 |
| Clients: a job stays listed after `attach`; positioned writes come in plain order | Fixed: see bugs/streams-three-silent-ends.md |
| Folders: times after 2262; `syncfs` for `fsync`; ESTALE as success | Fixed: see bugs/y-far-times-are-clamped.md and z1 |
| Folders: a detached job stands still while its folder is out of reach | Fixed as aa6 for a dead earlier client, and by reading for a paused instance |
| Folders: a job in a directory that the host has moved out gets ENOENT; a watch beneath a moved directory is deaf; `write` gave ESTALE twice under killed servers | Seen again. Not tried |
| Folders: an equal line that the host appended passes for the job's after a server's death | It gets only a note |
| Folders: a blocked kernel holds up all of a user's folders, and jobs whose folders are below `/var/tmp` | Seen. Not tried: see K58 |
| Clients: a visitor's leftover processes outlive the job; `logs` shows truncated text; a visitor's visitor lacks its network; one-shot requests after an expiry | Not tried |
| Streams: `/proc/locks` and `fdinfo` miss an inherited descriptor's lock and first offset; `close(0)` keeps a `flock`; `flock -w` does not time out with no client | Seen once each. Not tried |
| Copies: `cp` of a tree and `image import` need about 100 descriptors | Seen. Not tried |
| Hosts: with two old disks of three, a kernel halted on a nil pointer and not with "history is lost"; `down` gave 0 while a firewalled host that was no longer a member ran on | Seen. Not tried |
| Calls: a blocked SIGTSTP from outside hangs `rookery riscv64`; `FUTEX_REQUEUE` of a priority-inheriting sleeper and `BPF_NEG\|BPF_X` are accepted | Seen once each. Not tried |
