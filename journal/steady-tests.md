# Steady tests

Three full runs in four had failed, each for another test, and each by chance. About 620 tests start real chips, so for 98% of runs to pass each may fail once in 30,000.
Running the suite cannot show that. Of 15 earlier chance failures, 11 were bugs of the product, so to isolate the tests and do no more would only hide bugs.
So there are two tools: a gate that is quiet, and a hunt that is not. No test's limits, timing, workload or seeds were changed.

## What was wrong with the lanes
The shell's lanes ([the-time-of-the-tests.md](the-time-of-the-tests.md)) were made for speed.
- Tests were dealt by their place in a list, so one new test gave 550 others new neighbours.
- Simulations ran beneath the chips, at a load of up to 170. Instances read the whole host's load.
- All shared pids, which wrapped in 9 to 23 s, and ports, `/var/tmp` and the user's store.

## The runner
| question | chosen | what lost, and why |
|---|---|---|
| Where simulations run | in a stage of their own, before the chips, on all cores | Some cores for them beside the chips. Their seeds go by `runtime.NumCPU`, so that would have dropped seeds in silence |
| Which tests get a process | each of every package in real time | Only those of `./test`: the 66 of upgrades start chips too, and one rule is simpler |
| How a test declares its cores | a line in one file, and a test that each line names a test | A comment above each test cannot go stale, but nobody could see the whole plan |
| The order | the widest first, and then the longest | The longest first leaves cores idle while a wide test waits for enough of them |
| The network | none, but for the tests that fetch and build for the others | The host's for each test that downloads: those would share ports again |
| Without root | no namespaces, but still a process, cores and `TMPDIR`, and a keeper that ends what is left | User namespaces. Tests of owners and of nested namespaces would then test another host than the user's |
| How a box ends | its keeper reads a pipe from the runner | The parent's death signal, which belongs to a thread, and gives no chance to end orphans |
| How a hunt stalls a process | ptrace, from a process that then exits | SIGSTOP, which parents see, and whose SIGCONT wakes what the test has frozen on purpose. A control group's freezer changes the host's groups |
| The output of a test | a file, turned into events afterwards | A pipe, which a daemon that is left can hold open |

## The runs
All were on ten cores or fewer of a host that other work kept at a load of 200 to 330, with tasks waiting for the disk 40% of the time. Their times are two or three times too long.

| run | outcome |
|---|---|
| 1. `only -in test`, stopped after its first test | `TestWorkloads` failed in two subtests, which download qemu 10. That is now fetched first |
| 2. `hunt -runs 1 -with dawdle`, all but `TestWorkloads`, as root in a new Debian 12 (`--variant=minbase`) with only Go and the packages of test.sh | 11 of 1,359 tests failed: see below. None missed a program. It took 13,900 s of CPU |
| 3. Slurm's four tests, once mended | passed |
| 4. `./test.sh` without root in that Debian, on eight cores | stopped after 12 minutes, in the simulations, for want of time. The image, the linters and the planted bugs had passed. Its 6 failures were the 5 tests that it interrupted, and the run itself |
| 5. The stand-in's test alone, in three hunts | 97 runs of 103 passed. Five were interrupted, and one met `go tool test2json` (below) |
| 6. `only`, without root on two cores: some tests of `./test`, and the runner's own | 87 passed, and 13 skipped with "needs root" |
| 7. `hunt -race -runs 1`, the packages in real time but upgrades | all 605 passed |
| 8. `hunt -runs 1 -with stall -crowd 5 -patience 150s`, 171 tests of hosts and faults | 2 failed. One was [a bug](bugs/failed-save-cuts-the-output.md). `TestOneOfFiveHostsCannotMoveTheClock` was still at work when the shorter patience ended its hosts, and passed with the usual one |
| 9. `./test.sh quick`, on six cores | 4,102 passed in 324 s |
| 10. `hunt -runs 1 -with stall -crowd 4`, 486 other tests of `./test` | 1 failed, and 1 had not ended: see [what is left](#what-is-left). Tests that have more than two cores, or take long, have not been stalled |

| failure in run 2 | cause | what was done |
|---|---|---|
| Slurm, 4 tests | the runner's. With no address but 127.0.0.1, glibc resolves no IPv4 name for a caller that gives `AI_ADDRCONFIG` | the loopback gets a second address |
| 3 tests, "cannot assign requested address" | the hunt's. They hold more than 400 connections on purpose | they declare `many-ports` |
| `TestAKillAtEveryStepLosesNothing` | the test's, and it could have failed the gate. It took one upgrade's 53 steps for every upgrade's. Each name in the state folder is a step, and `files` appears about 2 s after `up` | an upgrade with fewer steps is killed at its last |
| `TestOpenBugs`, 5 scripts | each imports the image into a store of its own, and met its 90 s on the crowded disk. Others took 85 to 90 s at that time | it has the whole host |
| `TestManyHosts` | an upgrade met its 4 minutes, on two cores that it shared with two other tests. The test takes 480 s of CPU | it has eight cores, as it had in a lane |
| `TestAStandInWithNoDiskKeepsToItsMemory` | **not explained.** A stand-in had no room for kernel 2. Its own instance was restarted and answered, but the kernel still waited for memory when the script's 150 s were over | the script now prints the instances' logs and the status. 600 seeds of that scene in the simulator, with pauses, all ended with the kernel at home |

`TestALockAndItsWaiterOutlastLostServers` had failed in an earlier trial of namespaces. In a pid namespace, `/proc/locks` leaves out a lock whose taker has died, and the chip's next server holds just such a one. The test now also reads `/proc/*/fdinfo`.

**Wrong guesses.** That two cores suit nearly all tests: 32 more took over 40 s of CPU, and now have four or eight. That only the sources of Lua and zlib are downloaded.
That `go tool test2json` is a program of Go's: it is built on demand, and failed once when Go's cache was emptied under it. A run now builds its own.

## Full runs
Each was `.ci/run` in a fresh clone, as root on 32 cores, unless its row says otherwise. Other work shared the host during the first minutes of the first two.

| commit | time | outcome |
|---|---|---|
| 7c44d4ca | 24 minutes | 17,519 passed, 2 failed. Two tests of salvage relied on the fetch of a whole folder, which had been deleted. Their jobs now read the file, and the checks are the same. Hunted: 0 of 6 and 0 of 12 runs failed. A first repair waited with `logs -f` for a job that never ends, and failed 6 of 6 |
| bbb133d4 | 25 minutes | 17,542 passed, 0 failed, 138 skipped |
| 77dde77d | 25 minutes; and 24 on another machine | 17,546 passed, 0 failed, 139 skipped; and passed |
| d3799951, at `nice 15` beside a load of 200, and stopped after 47 minutes | | 17,177 passed. 2 failed: [a race of the drain](draining.md), and `TestTheEmulatorsToolsAndEnds`, which a change had broken. Both are mended |
| 33c1d1b9, the narrow tests of `./test`, three to a core | | 1,778 passed. 2 failed for new faults of the product, which are mended: a drain's door refused a user while no kernel answered, and a job waited for its client after reading its own output |
| b39e1980 | 28 minutes | 18,009 passed, 0 failed, 134 skipped |
| 146cbe8f | 29 minutes; and 27 | the same, twice |
| 0b667dae, the narrow tests of `./test`, two to a core | | 1,788 passed. The 2 tests of the page in Chromium failed, since a change had made a status's empty warnings `null`. That is mended |
| e03cfeff | 24 minutes | 18,323 passed, 0 failed, 141 skipped |
| 091e1c92 | 24 minutes, twice | 18,321 passed, 0 failed; and passed |
| ee1a7329, on 24 cores beside a run on the other eight | 33 minutes | 19,276 passed. 2 tests failed, both by their own fault: see below |

`TestKeepersWhoseSyncsHangHoldUpNoOthersOutput` hung under the race detector. A rescuer had been silent for 3 s on the crowded host, and the test's stand-in for the code that kills it waited for its end, which a hung sync holds up. A chip reaps it in the background, and so does the test now. With every first rescuer stopped on purpose it passes.
`TestOneSeedGivesOneRun` failed for a change of ours that was not hunted: a `getenv` in its guest, which makes the run depend on the environment.

`TestAHeapIsNotTakenForSwollenFiles` got ENOSPC in 6 of 35 runs with stalls. [Three causes](bugs/dj1-overwrite-is-refused-after-a-pause.md) are mended, and it has since passed 72 of 72.

`TestAHeldUpClientSaysWhyAndCanBeLeft` hung in 1 of 8 runs with stalls, by the hunt's fault. A stall changed the state that Linux shows for a stopped instance, so the client called that silent and not paused. A hunt now leaves stopped processes alone.

## On two cores without root
A whole run takes four hours so. [A patch](experiments/one-run-in-parts.patch) lets four runners share one, each on two cores of its own and with 15 GiB: a runner leaves out the jobs that another has claimed. So every job has run on two cores, but no one process has run them all.
The user had no rights, and /usr/sbin was not on its `PATH`. The host was busy with other work.

The first run, at 091e1c92, took 61 to 63 minutes in each part. 18,192 passed, 258 were skipped by name, and six tests failed. None of those had ever failed as root on 32 cores.

| test | cause | what was done |
|---|---|---|
| `TestAJournalOutlivesATornWriteThatLengthensIt` | It kept all its 160 chips, which took over 15 GiB with the race detector | Each seed is a subtest |
| `TestPromisesOnHosts`, `slow-everywhere` | `check` slowed the hosts one after another, with calls to all of them each time. The first was slow alone, and gave up its kernels. That is inferred from the times, and from its being the first | All are slowed in one change. 0 of 6 hunted runs on two cores failed |
| `TestTheEmulatorInAChroot` | `chroot` is in /usr/sbin | It looks there too |
| `TestADialFromADeadPortIsMadeFromAnother` | This Linux lets only root filter a TCP socket | It skips by name for a user who is refused |
| `TestAFailedRunSaysHowToRepeatIt` | Its guest used the host's /tmp/seeded, which root's run had left | The file is in its own folder |
| `TestAGuestOutlivesADiskThatAnotherProgramFills` | `mount` repeated the old `uid=`, which means nothing in a user namespace | The remount names its source |

The second run, at ee1a7329 with the last form of `seeded.c`, took 63 or 64 minutes in each part: **19,135 passed, none failed,** and 282 were skipped.
`TestAJobThatAloneReadsStdinNeedNotWait` took five minutes in both. Its session had processes of root's, whose descriptors are hidden and so count as readers, which is the likely cause.

## What is left
`TestAStandInWithNoDiskKeepsToItsMemory` in run 2, and `TestWhatMayNotBeReadCanBeUsedAsOnLinux` once, failed at a load of over 200 and left too little evidence. Neither has a cause. Each has since passed 45 hunted runs of 45, beside other work.
