# Known limits and leads

At 0b1bbdee a model listed 101 ways of failing that the documents, the journal and the tests admitted, and the models that tested that commit left suspicions. This is what has become of each.
An id has its file in [bugs/](bugs/README.md), which names its test.

## Admitted at 0b1bbdee
| id | what | outcome |
|---|---|---|
| K1 | Two old copies of a kernel's disks lose confirmed calls in silence | Fixed where a rollback hid what peers knew: `TestARollbackDoesNotHideTwoOldDisks`. Also fixed: a rollback with no orphans believes its notes, and a kernel is given no mail of a lost history. `TestNoMachineIsGivenMailOfALostHistory` (simulator; the script that showed the nil pointer is lost, and was not rerun). Left, not tried: two old disks together with a real loss of power that takes the notes |
| K2 | After the folder's machine loses power, the replay silently undoes a host's edit that zeroed, restored or cut off bytes that the job had just added | Fixed in part, as s12. Zeros that came with no time moved are still overwritten with status 0, though a named copy keeps them. In test/open |
| K3 | That replay is a heuristic, tried only on ext4; it needs times of birth, and does not rewrite a file whose last link is outside the folder | Fixed where there are no times of birth. One run of the audit's losses of power passed on xfs |
| K4 | Until a restored chip has every instance `up`, a disk or host of the abandoned history is believed over the restored ones | Run. A host of the abandoned history that starts together with the restored ones is believed: the file had its later content. Once the restored chip had confirmed a write, that stood, though every instance was still catching up (one run each). The first case is two old disks of three, but falls short of P57. No fix was tried |
| K5 | Rot that moves no ctime leaves an instance `up` until it is read back (chunks | Fixed: `up` has every file of an instance read back past the cache, and mends the copies of jobs' files (aw3). `TestUpMendsRotBeneathTheCache`, `TestUpMendsASecondCopy`. It also reads the whole image, and makes missing copies again, unless the chip has just been restored: bi3, in test/open. `status` and a change of hosts still read only a part |
| K6 | A log that is cut short or zeroed passes for torn, and so acts as an unnoticed old disk | Fixed after any `down`, and on one host with `power` after a crash too. `TestLogsThatAreCutShortDoNotPassForOld`. Left, not tried: on many hosts or with `crash`, two logs that are cut between a crash and the next start or `down`. That is two bad disks |
| K7 | While a folder is out of reach, `fsync` succeeds with the bytes only on the chip | Fixed: [jobs wait](no-server-no-progress.md) |
| K8 | `salvage` may give files older than what was confirmed, and no output | No bug, by reading: beyond P3 and P47, and what P50 and P100 say. What only lost disks had cannot be named |
| K9 | With `durability = "crash"` a reboot is a bad disk for each instance of the host, and a chip of 1 or 2 kernels has one copy | No bug, by reading: the promises are for `power`, and for three kernels or more |
| K10 | After `upgrade` or `export`, the check of what an absent job read misses a host's change that a later one hides | Fixed: [jobs wait](no-server-no-progress.md) |
| K11 | Input that a killed client had read is lost, and up to 1 MiB of a terminal or device is consumed though the job never reads it | Fixed for devices and datagram sockets: `TestAJobTakesOneMessageOfStdinForEachRead`. The job's own terminal: no design avoids it |
| K12 | If a folder's server dies in `rename`, `rmdir` or `symlink` (or `link` or `unlink` on another mount or overlayfs | Fixed for a killed server, on x86-64; otherwise the status is 125. After a loss of power there is still at most a note |
| K13 | When that server dies, a program that `/proc` does not show silently stops sharing a job's removed temporary file | Fixed: the file is kept through a restart, or the status is 125. `TestAHiddenUserOfATemporaryFileIsNotCutOffInSilence` |
| K14 | With no fault, a job misses what an unseen program writes to a file that the host removed within 50 ms of the job's open | Fixed, as s13 |
| K15 | A running job can go on reading old bytes after the host writes through a hard link that the server never saw (the rest of a P37 find | Fixed, as s15 |
| K16 | A guest reads rot in a mapped store file, translation or overflowed page that leaves no trace between two checks | Falls short of P42 and P56, though Linux gives the same bytes through `mmap` or swap in each case that is left (rot-beneath-mappings.md). Not tried |
| K17 | With no fault, a removed open file of a live folder keeps an mtime that the job set, where Linux moves it on | Fixed, as n314 |
| K18 | A job can see the host's changes out of order | Fixed, as s14 and ai7, but for loads from mappings |
| K19 | A lock on a redirected stream that was taken with no client, or under an earlier one, succeeds and excludes nobody on the host | Fixed. `TestALockOfAStreamNeedsAClient` |
| K20 | A job's folder locks end with a serving client or the host while it believes it holds them | Fixed in part: the 125 covers the job's other folders. The lock still ends with a client that serves |
| K21 | While no server answers, a job is told that it won `O_EXCL`, `mkdir` or `unlink` though the host won too | Fixed: [jobs wait](no-server-no-progress.md) |
| K22 | `make` misses a source with an old time, or saved during its compile, and the race lasts 50 ms to 1 s longer | No bug: Linux does the same |
| K23 | A mapping is not shared with the host, so one SQLite database in WAL mode is unsafe | Not reproduced: in four runs a job and the host wrote one WAL database, and it was whole. The mapping is still not shared |
| K24 | On FUSE and NFS a host's store through a mapping is missed until it is dated | Not tried |
| K25 | Another reader of a piped stdin can get the same bytes as the job (125) | Fixed: `TestNoByteOfStdinGoesToTwoReaders`. A reader that /proc does not show, or a wrapper that alone is signalled, still gives 125 ([the design](another-reader-of-stdin.md)) |
| K26 | `attach` without its note in `$TMPDIR` can resume at the wrong place in piped input that repeats | Fixed, also after a second kill (bh5). `TestAttachDoesNotGuessItsPlaceInAPipe` |
| K27 | With no client, `fstat` of a stdin file gives an old size | Fixed in part: changed bytes (`TestAJobReadsWhatItsStdinHoldsNow`), `SEEK_END` (`TestASeekToTheEndOfStdinWaitsForAClient`). A waiting `fstat` was built and undone: Python calls it as it starts. In test/open |
| K28 | `sysinfo` and `/proc` totals count a kernel that is silent for 3 s with old figures or not at all | Fixed: they wait. See journal/bugs/k26 |
| K29 | `down` returns 0 while hosts run on | Fixed for closed local tunnels, and for former members that are present or heard. `TestDownFailsForAHostBehindATunnelThatHasClosed` (which hides the sockets, and has no real tunnel), `TestDownFailsForALivingHostThatIsNoLongerAMember`. Left by choice: a lost host on another machine that nobody hears counts as gone |
| K30 | Before Linux 6.10 a closed stream is taken for `/dev/null`, so writes to it succeed | Fixed on amd64 and arm64, as n95: `TestWhatIsInherited` |
| K31 | False 125s | Not tried. Each is a doubt that the server cannot settle, and loses nothing |
| K32 | A modelled time that is not marked unsound can be twice too slow, or miss a wait or a brief fight over a page | Not tried. It falls short of P105, and changes no result of a guest |
| K33 | The host sees side effects | Not tried |
| K34 | In a folder, `chown` and attributes outside `user.` succeed but stay on the chip, and a FIFO or socket does not connect to the host | Unchanged: [why](waiting-for-a-folders-server.md) |
| K35 | A loaded library is a snapshot, so later writes to its file do not show | POSIX and mmap(2) leave open whether a private mapping sees later writes, but Linux does show them. Mapping libraries as other files took 1.8 to 2.4 times as long, and was not kept |
| K36 | Calls that pretend, though "none pretends": `ioprio_set` and tuning `setsockopt`s are only remembered | `mlock`, `mlockall` and lowered IPC limits are fixed (ak11), and so are `brk` and `mremap` (be4). No bug, by reading: `membarrier` neither offers nor accepts its rseq command; mounts say `noatime`; advice, priorities and tuning have no disk or network to act on; volumes do share one pool. Not tried: `vmsplice` |
| K37 | Status flags on a job's streams and a mode set on stdin succeed and do not reach the host | Fixed: `TestTheModeAndTimesOfStdinReachTheHost`, `TestStatusFlagsReachTheHost`, `TestUrgentDataCrossesTheGateway`. Flags that other programs set do not reach the job |
| K38 | `rookery riscv64` inherits no blocked signal and few ignored ones, and drops most descriptors above 2 | Pipes and sockets above 2 fixed: `TestAnInheritedPipeIsTheHostsOwn` (sockets look like pipes; a FIFO by name, so make 4.4's default jobserver, still does not connect). Signal actions and masks fixed, as ak12: `TestWhatIsInherited` |
| K39 | With a shard blocked, the time of `/tmp` can be 10 ms early | No bug: Linux dates files as coarsely |
| K40 | With mounts, 2 of 3,000 random sequences give another `rename` error than Linux, and `IN_UNMOUNT` can come late | Fixed, ak10: `rename_finds_a_loop_before_a_mount_point`, `watchers_have_heard_when_umount_returns` |
| K41 | Memory is sequentially consistent, so a missing fence passes here and fails on hardware | No bug: weak memory would be a new feature |
| K42 | Kernels are not hardened against an altered client, a user's too, and one false number in a frame can halt a kernel or crash an instance | Fixed, in the simulator: `TestAnAlteredClientHarmsNobodyElse`, `TestAUsersFalseFramesHaltNoKernel`. The hosts' RPCs refuse numbers that are out of range: `TestAHostRefusesFalseNumbers`. Proposed decrees were not fuzzed |
| K43 | Any user's job can be root, and read, change or plant files in `/tmp`, `/root`, `/dev/shm` and every volume | No bug: isolating users would be a new feature |
| K44 | A restored backup brings revoked keys back | Fixed, with az2 and az7. `TestARevokedKeyStaysRevoked`. After a restore, a key still gets in while every host with the record is silent |
| K45 | A revoked user keeps the store and `status` of a host that reaches no kernel, and no revoke can begin while the registrar is blocked | Fixed. `TestARevokedKeyOpensNoHostThatIsCutOff`, `TestARevokeEndsConnectionsWhileTheRegistrarIsBlocked` (which makes the revoke's first step, and blocks no kernel) |
| K46 | A user can fetch any file of a host's store by its hash | Fixed where the chip gave hashes away: the live page's sample had those of other users' programs. `TestASampleHasNoHashOfAnotherUsersFiles`. A hash is still the right to read its file |
| K47 | There is no quota | No bug: quotas for users would be a new feature |
| K48 | A link that a job left is followed when a later `--dir`, `--mount` or `--state` goes through it | No bug: Linux does the same |
| K49 | Whoever reads the chip's logs can work out `getrandom`, and addresses are never random | No bug: a replay needs those numbers, and whoever reads the logs has all memory too |
| K50 | Any user of the host can connect to a published port | No bug: Linux does the same |
| K51 | A remount does not bind a file that was open before the job's first mount, and no revoke reaches what was opened by name through a derived directory | The remount is fixed, ak9: `Guests/mounts/first_remount_binds_open_files`. By the code, an open that is under way from before the first mount until after the remount is still missed. The revoke is no bug: capabilities.md defines what is opened by name as a root |
| K52 | On a disk that files have filled, a small streaming process (`cat`) was killed | A checkpoint was refused until it freed twice its size of log, while that log was held back. Fixed: `TestALogThatIsHeldBackNeedNotPayForItsCheckpoint`. Nor is a process killed for the disk while its kernel's hold 8 MiB or less: `TestASmallProcessIsNotKilledForAFullDisk`. The first kill was not reproduced |
| K53 | A stand-in host with no disk room, or with large pipes, sockets and tables, passes `--host-memory`, and Linux may kill its processes | Fixed for a stand-in, which now waits: `TestAStandInWithNoDiskKeepsToItsMemory`, `TestAStandInThatOutgrowsItsHostWaits`. The heir of a removed host that has no disk still passes its limit, since nothing would end that wait: test/open/p2 now shows that. Pages make way for pipes, sockets and tables, which cannot themselves go to a disk |
| K54 | A kernel that panics or diverges halts for good, on each backup too | No bug in itself: P61. Any input that causes it is one |
| K55 | With three seats, one lost host and another restarted stop a kernel until the first is back, though a majority is up | No bug, by reading: two faults on three seats (P13). To go on could lose a confirmed write |
| K56 | On one host, a disk that can be neither synced nor read, with a second fault of its kernel, holds up all output | Two faults, and it only waits, so P13 holds. It is still worse than 0.1.0. Not tried |
| K57 | If every copy of a used store file is lost, its kernel and all its jobs wait until it is imported again | No bug: P42 says so, and no right answer exists |
| K58 | Two lost seats block a kernel, and with it `/tmp` names, all of a user's folders if it is their gateway, unmaps, inotify and other calls that ask every kernel | Two lost seats are beyond P13. But "a blocked kernel holds up only its users" (P50) holds only as jobs.md widens it. Not tried; aa7's script is lost |
| K59 | `exec --in` and `cp` wait while a folder's host is lost, as do a job's unfetched names and new locks | No bug: it waits where only the lost host has the right answer |
| K60 | A kernel waits for its own instance if no host has memory to stand in, even after one pause on one host | Not tried. A paused instance keeps its memory, so a stand-in would have to run from the disk, and the manual promises the wait |
| K61 | A leader with a rotten checkpoint waits if one backup needs it and the other is down | No bug, by reading: a bad disk and a lost seat are two faults (P13), and it only waits. Not run |
| K62 | On exactly five hosts a kernel with no quorum waits for a replacement | No bug, by reading: the first two are beyond P47 and need a majority. Four kernels on three hosts are refused at founding, and `bears` is true after a loss |
| K63 | On a short disk a process with no room for four copies can be killed, and a mapped store gets SIGBUS even where the disk could have taken it | Fixed where another program has taken the room (with aw1 and bc5): `TestAGuestOutlivesADiskThatAnotherProgramFills`. A guest for which the disk never had room is still killed. The SIGBUS was not tried |
| K64 | On overlayfs, `touch` of a mapped store file ends the instance, which is replayed | No bug: it costs only time. With the store on overlayfs and every file touched under a job, `run` gave the right output and 0 on 1, 3 and 8 kernels |
| K65 | `replay` can wait for a host that goes away during a fetch | Fixed. `TestAReplayDoesNotWaitForAHostThatGoesAway`. Not shown on the real programs |
| K66 | While a threaded process reads a pipe, socket or shared offset, even non-blocking readers wait | Not tried: a delay for one message, with right bytes |
| K67 | `strace -c` 6.13 crashes in a guest | No bug, as gdb shows: strace calls `strlen(NULL)` for a call that it has no name for. Not tried on Linux |
| K68 | Running guests on a minority side go on past two seconds under overload, after a pause, behind a one-way cut or with wrong clocks | Beyond the letter of P12, as documented. No client's call relies on it (P11). Not tried |
| K69 | Two glibc verdicts are worse than qemu-user's (`tst-mount`, `tst-ttyname`), two more time out under kills, and 13 of the Linux Test Project pass only there | The two of glibc skip for want of `fsopen` and PID namespaces, which would be new features. The 13 were not tried |
| K70 | Under overload work does not slow alike | Not tried |
| K71 | Nothing is freed while the store has a 0.1.0 chip (as every upgrade from it leaves) or any instance is down | No bug: it refuses before harm. After an upgrade from 0.1.0, `image prune` ends with 125 and names `previous`, and works once that is removed. The other two parts were only read |
| K72 | A job ends, and drops its children's later output, once they have worked for a minute, slept 10 s or waited 1 s | No bug: it says so, and the status is 125 unless the processes only wait for outside callers. Without a bound a server would hold its job for ever |
| K73 | A client that is out of touch for two minutes can be refused, loses its connections, misses events, and with `--rm` loses its job | No bug: each case is a refusal, a reset or a 125, and nothing runs twice. Exactness needs unbounded memory (n297) |
| K74 | A client that has seen more than a restored chip holds loses its job | No bug: a restore gives up that history, and the client ends with 125 |
| K75 | The host can start a program that a job has open for writing, and the job then ends with 125 | Fixed: `TestTheHostCannotRunWhatAJobHasOpenForWriting`. The host can still win a race with the `open` |
| K76 | `readlink` of `/proc/PID/fd/N` fails with ENOMEM after many renames of links, or 4,096 removed directories | Reproduced beside Linux; no fix was tried. It is an error, not a wrong name. Now in test/open |
| K77 | A take-over on an overloaded host can make `sched_setaffinity` fail with EAGAIN | Fixed: it waits, and takes signals. See journal/bugs/di2 |
| K78 | Half of the hosts with wrong clocks move the date, and after it is set back the clock stands or runs slow | No bug: P25 is for one host of three, and P22 holds |
| K79 | `TestWhatOutlivesProcessesCannotFillTheDisk/attributes` failed in the last full run, and not in 38 more tries | See K52 |
| K80 | CI refused `TestPromisesOnHosts/4/slow-processor` once | Not reproduced: five runs at once on three cores passed, in 115 s each (six more were ended by a limit of 110 s, with no verdict). A failed check now keeps its evidence, with all hosts' logs, and the test prints them |
| K81 | The soak's latency check failed in both whole runs | One soak of 10,000 jobs, 3 clients, 95 faults, 571 s, on three busy cores: "all answers were right, and nothing has grown". Medians swung from 65 to 236 ms, and ended at 97 for 119 at first. Memory went from about 400 to 476 MiB in the last half, within its check. One of 2,000 jobs failed on the store's growth, as it had seen only two censuses. Still never run on a quiet host |
| K82 | `TestAStoreThatSwellsNothingIsNotRefused/heap` allows five minutes, where the reproducer allowed 15 s | Strict again: 15 s, or three times a new chip's time for the same stream at the same moment. It takes 2.4 to 2.9 s |
| K83 | The cost test of `/tmp` is looser | Not restored to 400, which no true `stat` of `/tmp` can meet in this design (one publication for each kernel and tick is 400 before any answer). The whole is now bounded too, at 1,212 for 1,145 |
| K84 | The random test of mounts no longer unmounts its root, and takes some errors as alike | The test is strict again, and since ak10 all of 1,000 seeds agree with Linux. CI runs 1 to 6 |
| K85 | The audit's scene `folders` fails if `kill-servers` kills a host as a job starts there | The scene was wrong, and is mended. It has passed once since |
| K86 | In `hosts-clocks` an instance was still catching up 120 s after a loss of power (P4, P14) | Not reproduced in one run of `hosts-clocks` on three cores: 16 faults, whole again within 16.3 s, every promise that was judged kept |
| K87 | In `hosts-crash` the chip was whole only after 82 s | Not reproduced in one run of `hosts-crash`: 15 faults, whole again within 26.4 s. It had no time for freeze, kill-host and lose-hosts |
| K88 | One instance held 449 MB under a `--host-memory` of 400 MiB after a volume was read | No bug in that figure: the resident size counts a frame twice when a window shows it (by reading; a like run held 335 and 391 MiB of 400 by the proportional count). Several readers are ad6 |
| K89 | An instance outlived `down` by 27 minutes after its disk was frozen | Not reproduced in 23 rounds of `down` on a frozen ext4, beside restarts and kills. Instances were left only where an `up` also waited on the frozen disk; all ten then ran, as they should if it came second |
| K90 | Stalls of 6 to 12 s, and three lost runs on real hosts, were never explained | Not tried: it needs real machines, and no evidence was kept |
| K91 | A divergence in a lost leader's last window is seen late or never | No bug in itself, by reading: a divergence that no message shows has been seen by nobody |
| K92 | If another server takes over from a paused one, it cannot have the locks, and the job ends with 125 | Fixed for a pause of up to 30 s. A longer one still gives 125 |
| K93 | An `mprotect` that fails with EACCES leaves earlier mappings unchanged, where Linux changes them | Fixed: see n209 |
| K94 | An open that races the rename and remaking of a hard link may show the older name in `/proc` | Not reproduced: 1,500 opens racing `rename` and `link`, over all placements on 4 kernels |
| K95 | `rookery check` excuses the note of a lost folder server whenever one can have died | Fixed: it excuses no note |
| K96 | The kills at every step of a lodging run in the simulator only, no longer on real processes | The scene is played on real processes again. It passed 20 runs of 20 |
| K97 | `tst-thread-affinity-pthread2`, `clock_gettime04`, `shm_open_23-1` and Go's `TestTimeVDSO` fail now and then, on crowded hosts | Not tried |
| K98 | The last fixes had no second reader, and some checks were not run | Not tried |
| K99 | Two of 13,000 simulated runs left a grant behind, and one run with mapped files had not ended after 90 s | Tried, and did not repeat: 5,000 simulated and 400 real runs of a new random guest, which is now a test, and 293,300 new seeds of five others. See journal/bugs/x5 |
| K100 | A crash while a chip's link in the store is remade hides the chip from `image prune` until its next `up` or job | Fixed: the link is renamed over the file. `TestAFollowedLinkIsRemadeInOneStep`. Not shown on the real programs |
| K101 | An import that removes a damaged store file can race with another that has just mended it | Fixed, with three more readers that had the same race. `TestNoNameIsTakenAwayWhileAnImportGivesNames`, `TestAFileThatIsMendedWhileItIsSentStays`. bt5 was a case that it had left |

## Leads
| lead | outcome |
|---|---|
| Hosts: `exec --rm` after a kill of its client and of all instances | Run: the job ended 125 s after `up`. No bug: no process saw the socket close, so the documented two minutes apply |
| Hosts: a lopsided layout just after five hosts lose one | Seen on real hosts, 4 runs of 4. Fixed: `up` waits for the levelling. `TestUpWaitsUntilTheNextHostCanBeLost`. Tried and failed: to avoid it at the loss itself. A second loss before `up` returns can still leave three hosts that bear none, as `status` then says |
| Hosts: `up` is not told of a failing rollback | Fixed. `TestTroubleIsToldThoughTheDiskFails`. Not shown through `up` |
| A removed volume gives its room back late | Shown once on the real programs, and fixed. `TestAnIdleBackupRemovesTheChunksThatWereDropped` |
| The commit: a chunk whose sync has failed; a rescuer that gets the error | Fixed with q3, by reading. `TestNoSyncHidesAFailedWriteBack` |
| The commit: a chunk that no checkpoint names is never scrubbed | Fixed with K5: `up` reads those too. The log can make such a chunk again |
| The commit: a restart on a short disk | Not reproduced, in two short runs with a stream. On a disk that guests had filled it ended after 1 restart. On one that another program had filled the kernel still ran after 10, waiting for room, until the run's limit of 100 s. Neither was aimed at a seat with an old checkpoint |
| The commit: a rollback that fails for want of room | Shown on the real programs, and fixed. `TestARollbackThatCannotFitLeavesTheRoomFree`. A try that only just fails to fit still takes the room |
| The commit: rescue copies outlive a killed coordinator | Fixed. `TestRescueCopiesStayUntilTheSeatsHaveSynced` (simulator) |
| The commit: a small process is killed amid restarts | See K52 |
| Hosts: up before the chunks are there | Run once: three hosts were wiped in turn, each as soon as `up` returned, just after 120 MiB was written. Each had all of it by then, and the sum was right. Not reproduced |
| Hosts: a slow uplink | Fixed with w2. `TestInputCrossesASlowLinkOnce` |
| Hosts: narrowing needs no consent | Fixed. `TestNoSeatsAreGivenUpForAHostThatIsHeardAndWanted`. Not shown on the real programs |
| Hosts: holds on a host that is no member | Fixed. `TestMembersHoldTheFilesOfAHostThatHasLeft` (real RPCs, no whole chip). Left, with no reproducer: a command that is stopped from before `hosts remove` of its own host until after a census |
| Hosts: `hosts remove` with too little room | Fixed for all planned moves. `TestSeatsDoNotMoveToADiskThatIsTooSmall`, `TestHostsThatShareADiskShareItsRoom`. A lost host's seats still move. Not foreseen: files that grow during the move |
| Hosts: a guest is killed after a host leaves | Fixed as aa2. `TestALostHostKillsNothing` |
| The outside: outage.go, giveup.go, key.go, `RemoveName`, `.wh..wh.plnk` | Fixed with z2, z3 and q3, by reading |
| The outside: life.go | Fixed. `TestALackOfDescriptorsEndsNoLife` |
| The outside: an ACL's mask stays in the mode | No bug: `tar` and `cp` without ACLs do the same. Not run |
| Memory: a trim beside a blocked reader | Fixed, ak13: `TestATrimWaitsForNoReader`, `spec/trims`. Shown in the protocol's rig, not on a real chip |
| Memory: `--memory` and a kernel that the job has left | Fixed, ak14: `TestAMemoryLimitNeedsNoKernelThatTheJobHasLeft`. Shown in a staged run, not on a real chip |
| Memory: a killed `fallocate` | Not reproduced: 40 kills, 0 to 4 ms into a call for 100 MiB, each left the whole size, and all was given back |
| Memory: zeros through a mapping leave a page reserved | Fixed at the file's home, ad7: `TestZerosThatFillAReservationThroughAMappingLeaveMemory`. By the code, zeros that another kernel stores still keep the page (no test/open) |
| Files: lines of a mapped stored file | Not reproduced since o3: 700 MiB mapped writable from another kernel took 195 and 201 MiB of anonymous memory under a bound of 200. Three take-overs with 128,000 such lines each took under 0.6 s |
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
| Calls: `RoamWith` | No bug, by reading: only connected stream and seqpacket sockets roam, and those stay connected |
| Calls: a requeue to another home | Fixed, ak1: two cases of `Guests/wakes`, `spec/requeues` |
| Calls: a requeue with no `Sight` | Fixed, ak1: `TestARequeueTakesNobodyWhoSleepsOnALaterValue`. From reading: that test needs the new code |
| Calls: ESRCH after a lock's owner ends | Fixed, ak2: `Guests/wakes/newcomer_queues_behind_the_heir_of_an_owner_that_has_ended` |
| Calls: masked `vslidedown` | No bug: of 2,146,304 elements none was wrong. It differs from qemu 7.2 only where the specification allows both |
| Limits: `--memory` while a kernel is silent | Fixed with r1, by reading: a job that grows is held until it has been judged. Not run. See ak14 |
| Limits: a kill that did not happen | Fixed, ak8: `TestOnlyKillsThatHappenAreReported`. Shown in the simulator |
| Backups: an upgrade fails after `umount -l /proc` | Fixed: `TestOddJobsGoThroughAnUpgrade` |
| Backups: an upgrade brings back a file that a FIFO replaced | Fixed: `TestOddJobsGoThroughAnUpgrade` |
| Backups: an image whose `/etc` is a file or a loop does not import | Fixed: `TestAnImageWhoseEtcIsNoDirectoryGetsNoNames` |
| Backups: another `--image` does not name the jobs that lose the chip's | Fixed: `TestOddJobsGoThroughBackups` |
| Backups: any user's key may send Progress for any journal | Fixed with K42, by reading: a job's record is its owner's, and a journal's has a random name |
| Backups: `upgrade` moves the operator's files | Fixed as t14: `TestAnUpgradeRemovesNoFileOfTheOperators` |
| Backups: carried jobs that are collected on different hosts repeat changes | Fixed as t5, since the chip keeps the progress: `TestCarriedChangesAreMadeOnce`. Not tried from two hosts |
| Backups: `give-up` fails on files in a hidden `/root` | Fixed as t12: `TestSharedFilesGoThroughGiveUps` |
| Backups: an export with status 1 replaces the last good archive | Fixed: `TestAnArchiveWithChangedFilesReplacesNoOther` |
| Backups: an export takes down a chip in use | Fixed as t13: `TestAnExportStopsOnlyAChipThatNobodyElseUses` |
| Backups: a later job's unfinished changes get into a finished job's record | Fixed with ar5: `TestLaterChangesToAFolderAreLeftOutOrNamed`. They can still get in if the folder is served and its host lacks earlier changes too |
| Backups: an interrupted upgrade leaves up a chip that was down | Not with SIGINT, SIGTERM or SIGHUP (tried from 0.2.0). After SIGKILL it stays up, and nothing is lost |
| Backups: `salvage` gives early mtimes | Fixed as ac3: `TestASalvageHasTheTimesThatAStatWouldCollect` |
| Backups: hosts serve a part if the one with `--from` dies | Fixed as t11: `TestNoHostServesAChipThatIsHalfRestored` |
| Backups: Ctrl-C in `give-up` sets the chip aside, and leaves `unfinished.json` | Fixed as t12 and t15: `TestAnOldSalvageReplacesNoChipThatHasGoneOn`, `TestKilledGiveUpGoesOn` |
| Backups: `give-up` goes on when `--into` fills up | It stops: `TestAGiveUpStopsWhenItsFolderIsFull` |
| Backups: one lost kernel drops every volume | Fixed, but for files directly in a volume's top: `TestAVolumesDirectoriesOutlastTheKernelThatNamedIt` |
| Backups: `upgrade` copies all behind the operator's links | Not reproduced, with a link to a folder that had a loop and a 1 GiB file |
| Copies: a tree into itself, a growing file, far times, drafts that are not synced | Fixed, with v1, s19 and s20 |
| Clients: a job stays listed after `attach`; positioned writes come in plain order | Fixed: see bugs/streams-three-silent-ends.md |
| Folders: times after 2262; `syncfs` for `fsync`; ESTALE as success | Fixed: see bugs/y-far-times-are-clamped.md and z1 |
| Folders: a detached job stands still while its folder is out of reach | Fixed as aa6 for a dead earlier client, and by reading for a paused instance |
| Folders: a job in a directory that the host has moved out gets ENOENT; a watch beneath a moved directory is deaf; `write` gave ESTALE twice under killed servers | The ENOENT is meant, since a job reaches nothing outside its folders: see s27. The others are fixed, as y5 and bs2 |
| Folders: an equal line that the host appended passes for the job's after a server's death | Fixed with K12 |
| Folders: a blocked kernel holds up all of a user's folders, and jobs whose folders are below `/var/tmp` | Seen. Not tried: see K58 |
| Clients: a visitor's leftover processes outlive the job; `logs` shows truncated text; a visitor's visitor lacks its network; one-shot requests after an expiry | Fixed: `TestWhatAVisitorHasLeftIsKilledWithItsJob`, `TestAVisitorWithANetworkKeepsThatOfItsJob`, `TestACommandWhoseAnswerIsLostReportsWhatHappened`. `logs` is no bug: it gives writes in order, as `tail -f` does |
| Streams: `/proc/locks` and `fdinfo` miss an inherited descriptor's lock and first offset; `close(0)` keeps a `flock`; `flock -w` does not time out with no client | Fixed: `TestAnInheritedDescriptorIsTheHostsOwn`, `TestClosingStdinEndsItsLock`, `TestAWaitForTheLockOfAStreamTimesOutWithNoClient` |
| Copies: `cp` of a tree and `image import` need about 100 descriptors | Fixed for `cp`: `TestACopyOfATreeNeedsFewDescriptors` |
| Hosts: with two old disks of three, a kernel halted on a nil pointer and not with "history is lost"; `down` gave 0 while a firewalled host that was no longer a member ran on | Fixed: see K1 and K29 |
| Calls: a blocked SIGTSTP from outside hangs `rookery riscv64`; `FUTEX_REQUEUE` of a priority-inheriting sleeper and `BPF_NEG\|BPF_X` are accepted | Fixed: `TestTheEmulatorDoesAsQemu`, be2 and be3 |
| Backups: a carried job of 0.2.0 gives the host another mtime | Not reproduced in 6 runs of 60 random shell steps on 5 kernels. Those had no mappings, and the first workload was not to be had. Still a lead |
| Backups: what `fallocate` reserved beyond a file's end is not carried | Not run. No bug: no byte or size differs, and `cp -a` and `tar` drop it too |
| Backups: a failed upgrade on many hosts advises `host` with no `--chip` | The advice now names the other flags. It has no test of its own |
| Clients: `cp` at 256 results | Fixed: `TestACopyNeedsNoRoomForResults` |
| Clients: `exec --connect --dir` meets `down` | No bug: 24 clients, a `down` of 140 s. 9 ended with 0, 8 were refused at once, 7 gave up with 125 after two minutes. No job was left |
| Calls: `for (;;);` gains 6 ms of CPU time a second, so `ulimit -t 1` takes minutes to end it | Fixed with ap1: `TestAnEmptyLoopStaysInGeneratedCode` |
| Copies: `cp` out of a tree with paths of 35 KB fails | Fixed as bb3: `TestACopyOutHasPathsOfAnyLength` |
| Folders, on overlayfs: after many trees were removed, new jobs missed directories in 8 of 60 checkouts, and appends were lost | Seen at 6d5399bb, before the fix of an3, and not on a fresh chip |
| Folders: removing an open file takes most of a second on overlayfs; a job makes no progress while its server is killed every 2 s | Seen on a loaded host. Not tried |
| Folders: a mount that a job's namespace gets after its server has restarted is not seen | Since an2 such a job ends with 125, if it has a client |
| Hosts: `status` says "waits for a quorum" when no host has the memory to stand in | Fixed as bc3: `TestAStandInNeedsRoom` |
| Folders: `utimensat` after a mapped store; the mode of a nameless file; a hole beyond the end | Not reproduced at 6d5399bb. Each is in `pastStories` |
| Folders: the links of a symbolic link | Fixed as s29 |
| Folders: users who are not root | Two fixed as s28. The read after `chmod 200` was not reproduced |
| Folders: a Lock that gets ESTALE | A moved directory after a lost server is fixed with ai5. By reading, no other case is left but a file that left while there was no server |
| Folders: `packListing` with two servers | No bug since s1, by reading: `isKnownTo` has such a directory listed whole |
| Folders: overlayfs reuses inode numbers | Directories: ay8. Files: not reproduced by random stories that remove their trees |
| Folders: eviction | Fixed as s30. Tried with the bound lowered to one file, not with 32,768 |
| Calls: in the audit's `hosts-crash`, a guest found a SIGCONT pending while a host was frozen (P10) | The audit had sent that signal, and not recorded it: bd3 |
| Streams: `TestEachRecordOfStdinGoesToOneReader` got K25's 125 | Fixed as bb1: `TestARivalBetweenTheClientsCallsIsNoConflict` |
| Backups: `export` ends with 125 while jobs are being collected | Fixed as bc4, but for an export to a pipe: `TestAnExportOutlastsJobsThatAreCollected` |
| Backups: an export may drop unanswered writes to a removed file that the host shares | By reading `tellBacklog`. Not tried |
| Folders: after the clock is set back, a kernel that is blocked as a job starts may return with a later date, and date that job's outputs ahead | By reading. The start waits 6.5 s for it, and waiting for good would break P13 |
| Folders: with `--connect`, appends to a log that the host appends to every 10 ms crawl, as do very small reads of such a log | Seen, in 0.2.0 too. Not tried |
| Streams: an inherited file with no name has no `mmap`, and the host does not see its locks | Not tried: see ax3 |
| Hosts: on six seats, a host may be removed when that leaves only half of them sound | The rest of aw2, in test/open |
| Hosts: just after a host fell silent, a user's first `--connect` failed | Seen once, on a very crowded host. Admission may take 6 s, and a greeting is given 3 |
| Store: with a damaged file in a nearly full store, `up` gives 125, and the next gives 0 though no room was made | Seen. Not tried |
| Folders: under `rookery riscv64`, a watched file that the host moves to its parent directory gets a false `IN_DELETE_SELF` | Seen, as bm1. In test/open |
| Store: `run` waits at its end for a trim, which took a minute on a store that had outlived 18,000 chips | ba3, in test/open. Not tried |
| Folders: after a full disk, a seek to the end and a write with no `O_APPEND` can overwrite the rescued version | Fixed, with br1. `TestAWriteAtTheEndOfACutFileLeavesTheRescuedVersionWhole` |
| Tests: in one upgrade, the old release's `exec` got a SIGKILL | Seen once, on a host shared with other tests of faults. No sender was found by reading |
| Folders: a conflict of two jobs in one flush; a rescued file whose unread bytes the host has cut off has zeros there | By reading bk4 and bk2. Not tried |
| Folders: `attach` takes over 25 s, where it took 2, if the job has changed the modes of 2,000 files that the host has removed | bp3, in test/open. One shared search was tried, and undone (bw6) |
| Folders: in a random test, `stat` gave an old size of a file that another folder has mapped | Seen on a very crowded host. bo1 mends a race with that symptom, but the failure did not recur without the fix either |
| Tests: `TestSeatsDoNotMoveToADiskThatIsTooSmall` could fail if the room is measured just after a checkpoint's removal | The window of 2 ms is real. No failure was seen |
| Store: a renewal can evict a job's second copies when they fill their quarter; `up` removes a file that is damaged in both places | By reading bw3 and bw5. Not tried |
| Store: `Derive` does not read back an index that exists; `export` to another disk fails when the store's is full | Not tried |
| Tools: `give-up` seems to drop what `fallocate -n` reserved; a note on a carried job of 0.1.0 names a draft; `cp` into a job fills holes | Seen once each. Not tried |
| Terminals: under `rookery riscv64`, Ctrl-Z suspends nothing, and `/dev/tty` fails if stdin is redirected | Seen, also in 0.2.0. Not tried |
| Memory: forks that only read, and that the chip moves, can get a job killed under `--memory` | Seen at 1ab65d8f, also in 0.2.0. Not tried |
| Hosts: in one overloaded run on five, recovery took 84 s | A lighter run passed |

## Left by the work for speed in 0.4.0
- Queued jobs that have a client still start, and hold their compilers' memory. Beside a fork bomb a small build takes 1.9 to 3 times its time beside a job that computes ([shares](shares.md)).
- With half of the host's time stolen the day still collapses, and its first seconds have its longest waits ([the cliff](the-cliff.md)).
- `wait4` sorts all tracees at each call, so `TestEndedTraceesCountAgainstTheirTracer` takes 226 s of CPU.
- The rows of [the second tester's table](trying-to-break-0.4.md#after-77dde77d) that say "Open".

## Left by the fixes of c3ad71be's bugs
Those that have a script are in [test/open](../test/open/README.md). These have none. Each is in the file of its bug, and none has been tried further.

| of | what is left |
|---|---|
| sa9 | An append of over 256 KiB can be split if the file is mapped or written in place meanwhile |
| sa6 | Loads through a mapping can lag while a job writes that file without rest |
| sa12 | In an append-only directory the host sees the name of an `O_TMPFILE` before its bytes |
| za5 | On overlayfs, each input and lock takes a `stat` of every cached file. Without fanotify it does so of [another user's](the-servers-work-for-a-name.md#without-fanotify) |
| ya11 | A replay that seeks a second link waits for as long as the host keeps changing names. A link outside the folder is not sought |
| ra1 | Other jobs wait for a folder that a job with a lock in doubt can write, and are not told for whom. `kill` right after `up` can then take 15 s. A renamed state folder kills the holders of locks |
| ya14 | A deadlock with two stretches on the host, or through a standard stream's lock, is not found |
| sa3 | While a compile server's own job runs, only that hears of a refusal. A `riscv64` command never does |
| sa10, ya7 | An idle leftover bars a `--mount` of a fresh checkout at its path, until `kill` ends it. While a path's home is blocked, a job starts without its claim, and says so. A leftover waits for ever in a folder that was replaced while the chip was down |
| ya20 | Under `riscv64` a child that sleeps past the patience is killed with a message, and the status is the program's |
| ya16 | 500 round trips between guests through a FIFO in the host's tree take 7.9 s, and took under 0.01 s |
| ya15 | A host's program that locks a descriptor which its guest has locked, or a file that only the chip has, excludes nobody |
| va15, va17 | An earlier client that `/proc` hides, as on another machine, is not stopped |
| nc3 | An archive names no machine, so a cloned disk passes for the folder of carried changes |
| ya13 | Two files with one number pass for one if they agree in mode, size and times, or are in two folders of a job |
| ya8 | A key that has never been used with the store can be read. By reading, so can one on a FUSE mount that only the client has |
| pa14 | The host's mounts are not in a job's `mountinfo` |
| ta4, ta6 | A host that starts while no drained one answers takes jobs until `drain` reaches it. An old chip with every kernel full of jobs cannot be upgraded until one is collected |
| qa1 | Two controllers that preside across a one-way cut could tell different pools in turn |

These were seen or suspected by the models that tested c3ad71be and those fixes:
- A derived directory with no rights still allows `mkdirat` and `openat`. An inotify watch and an `mq_notify` outlive a revoke.
- With `--cwd` in an image or `/tmp`, `./prog` runs the host's riscv64 file of that name.
- `top -bn1` ends with 1 and no word. A job of three SQLite writers had not ended after 95 to 215 s on crowded cores.
- If a follower dies at an upgrade's commit, the leader ignores Ctrl-C until TCP gives up. Carried changes that belong to no job have no owner.
- If a leftover's subfolder is moved while the chip is down, the next job in its parent takes 12 s.

## Left by the work for speed in 0.5.0
These were seen or suspected by the models that made and tested it:
- With `fault delay` of 0.6 and 1 s, getting past a killed host took 28 and 58 s, where 09feb632 took 20 and 40. That is one run each. At 0.15 s it was faster than before.
- `TestAnElectionOnASlowNetworkIsGivenItsTime` passes with its own seeds. With 40, three take 1.6 to 1.8 s of simulated time, for its 1.5. Before the change the least was 2.6.
- One LLVM tree on 16 real hosts had 0 to 32 take-overs with no fault made.
- `outlookForOutside` may pile up blocked threads while reads of the state folder's disk hang.
- An `O_TMPFILE` can be linked again after the host has removed its name, where Linux gives `ENOENT`.
- `Drain` has no bound.
- Not tried: a bind mount that races a posted unlink; gleaning while memory is short; dealing to a seat that lacks memory; rot during a replay.

## The known limits of 0.4.0
A model listed 138 ways of failing that 0.4.0 admitted, as N1 to N138, and its testers left leads. These have been looked at since.

| id | what | outcome |
|---|---|---|
| N33 | A blind replay drops an append that equals the host's, with status 0 | Fixed: the status is 125 ([bj1](bugs/bj1-blind-replay-drops-an-equal-append.md)) |
| N12 | A carried job that two chips collect makes its changes twice | Fixed on one machine, within 30 days ([bf4](bugs/bf4-restored-job-is-collected-twice.md)) |
| N13 | An append twice, or a lost `fchmod`, after an upgrade from 0.2.0 | Not tried: the archive lacks the term and the held files, which 0.2.0 never kept |
| N36 | A widening undoes the host's `chmod`, with status 0 | The status is now 125. The `chmod` is still undone ([bk6](bugs/bk6-widening-undoes-the-hosts-chmod.md)) |
| N3 | SQLite in WAL mode beside the host | Shown in 4 runs of 8, and fixed ([N3](bugs/N3-sqlite-is-corrupt-beside-a-job.md)). Other programs that share a mapping with no lock are not protected |
| N6 | `pread` or a mapping of stdin gives old bytes | Fixed for reads ([N6](bugs/N6-pread-of-stdin-gives-old-bytes.md)). A mapping that exists already stays as it was |
| N7 | A killed `riscv64` test writes on | Shown in 8 runs of 8, for 1 to 9 ms. Those writes had returned, and a killed command cannot wait for them. Not mended |
| N8 | A host program has pipes for a guest's files | Not shown in one try: it seeks, and its appends by name and by stdout stay in order. Files that only the chip has are still pipes |
| N25 | Like seeded jobs share a pid; some changes by others get no note | The pid is fixed ([N25](bugs/N25-detached-seeded-jobs-share-a-pid.md)). The notes were not tried |
| N26 | Under a seed `cp -p` dates a file 2033; times have a grain of 1 ms | The date was not shown in one try: the host's copy has the real one. The grain is finer than Linux's tick, and was left |
| N39 | A leftover writer is given up | Not a silent loss: in one try the status was 125, with the reason, and its later line reached the file |
| N85 | A revoked key works again after a restore | Not tried. With every store put back or new, nothing that is left knows of the revocation |
| sa9 | The host appends inside one write of over 16 MiB | The status is now 125. The parts are not gathered ([sa9](bugs/sa9-hosts-append-lands-inside-a-jobs-record.md)) |
| of8 | On overlayfs with no inotify, a reader misses writes | Fixed ([of8](bugs/of8-on-overlayfs-a-reader-missed-writes.md)) |
| N16 | A log that is cut short after a crash passes for torn | [Fixed](bugs/N16-logs-that-are-cut-after-a-crash.md), but for `durability = "crash"` |
| N15 | Two old disks lose confirmed calls | The notes that expose them after a loss of power are [synced](bugs/N15-notes-are-lost-with-the-power.md). The rest [has no fix](bugs/k12-two-old-disks.md) |
| N17 | Until a restored chip is `up`, a disk of the abandoned history is believed | Not fixed, and not run again. A restored folder can be told by its birth, but so can an old copy. If most folders being copies began a new history, two old disks would discard what the good third has, which a recovery now keeps. Only an operator knows which is meant, so it takes a new command |
| N37 | A hidden reader of stdin gets the job's bytes (125) | Tried and failed: the exact fix costs 1.2 ms a read, and fails a fault test even on idle cores ([the figures](another-reader-of-stdin.md#why-a-hidden-reader-stays-a-known-issue)). It does not end va16 |
| N34 | A replay overwrites an unseen program's zeros, with status 0 | Tried and failed: 125 there fails plain losses of power ([s12](bugs/s12-replay-undoes-the-hosts-edit.md)) |
| N55 | A lease fails the host's non-blocking `open` | Tried and failed: to assume a writer breaks merging and caching ([aq7](bugs/aq7-hosts-nonblocking-open-fails.md)) |
| N35 | A set clock moves a folder's times | Not tried: a refusal would only put the same answer off ([bd2](bugs/bd2-fault-moves-times-under-make.md)) |
| N61 | Small forks that the chip moves count their shared pages again against `--memory` | not tried. Crediting what a fork has brought would let it write those pages unseen, and keeping all such forks' pages behind would slow every subshell |
| N62 | A process that moves is killed if its room has gone and no kernel can hold it | by reading only: the source keeps it, and a kill now needs its cohort to be [beyond its promise](who-is-killed.md) there, as it would have been with no move. Not tried on a chip |
| N40 | An open file that the host renames while there is no server | Fixed, unless the keeper is lost too or the chip is down ([ra6](bugs/ra6-rotated-log-loses-lines-through-a-killed-server.md)) |
| N41 | A removed open file gives `ESTALE` or 125 after a lost server | Fixed likewise ([ra5](bugs/ra5-file-that-was-only-read-fails-the-job.md)) |
| N51 | `EIO` for a sound file as the hosts' disks go | Fixed ([ra8](bugs/ra8-connect-job-gets-eio-as-the-hosts-disks-go.md)) |
| N53 | A killed server makes conflicts of writes to different bytes | Fixed, but for a death in the middle of a write ([ra7](bugs/ra7-writers-of-different-bytes-fail-through-a-killed-server.md)) |
| N52 | A `mkdir` gave `EIO` while the host's `openat` failed | One way is fixed: the directory had been made, and the server's open of it failed ([N52](bugs/N52-a-mkdir-that-was-made-failed.md)). A failure on the way to it is the host's own error, and is passed on |
| N124 | a test accepted mode 2555 for 555 in every case | fixed: only below a set-gid directory |
| N112 | promises that were narrowed with no word | those that still hold have their line under 0.4.0 in CHANGELOG.md |
| N100 | A folder's outputs and names count as memory, so a large build gets `ENOSPC` | Fixed: outputs go to the disk, and the cache [gives way](a-folders-cache-asks-first.md). The store still keeps each version that was read |
| lead | Hard links on many kernels pass `--host-memory` | Fixed: further names count, and ask for room ([xa5](bugs/xa5-files-were-refused-with-memory-free.md)) |
| N123 | the recorder no longer judged that both versions of a conflict are kept | fixed: experiments/recorder is the stricter one that a model wrote to test c3ad71be. At dd95783c it made 25,547 assertions under 123 faults, and only ra6 failed |
| N60 | A process with no room for four copies is killed | On three hosts or more it is not killed if it has [three on each disk](bugs/ma3-five-seats-need-six-copies.md). One host, and the `SIGBUS`, were not tried |
| lead | A `give-up` on one machine that is killed after setting the chip aside lets `up` make an empty one | Not shown, by reading: `up` refuses a folder that has `given-up` and no chip, as `TestNoEmptyChipSucceedsOneGivenUp` checks |
| lead | An upgrade on many hosts that is interrupted while it has resumed a chip of 0.4.0 stops that unsaved | True by reading, and not tried. That chip is resumed only for a job that runs, so a save would not help, and the shares end with the commands. It takes a removal, a checkpoint and more work there since the resumption |

These were seen or suspected by the models that tried those fixes:
- Once, as two jobs with folders ended on a full chip, three other jobs printed nothing for 50 s, and were listed as `running`. Eleven more runs did not repeat it.
- On ten hosts, one job that read a folder held up three others for 114 s or more.
- With no disk for pages, hogs of `MAP_POPULATE` and of copies on write took a host of 512 MiB to 640 or 700, and to 593 or 643 before.
- By reading, a job whose limit is over a pool can hold two pools on another host.
- After `setpgid` under make, a read of the terminal fails at once, where under qemu-user it stops the program.
- A full chip refuses a new `--dir` with `ENOSPC` and the advice to give another place.
- Once, during a conflict in a folder, the host's `open` of that file gave `ENOENT`.
- `cp` of 400 files into a folder takes twice as long since each draft is synced.
