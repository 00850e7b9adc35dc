# The tests that changed for 0.4.0, and the bugs that stay

A model that wrote none of the changes read every test, checker, model, scene and reproducer that was changed or deleted between 35489534 and 6678934a.
It judged by reading. It did not run the new tests against the old code.

## Changed tests
No seed was changed and no workload made smaller. Each test that wanted progress with no server, or past a stopped client, now wants the wait and then the right result.
`TestAJobWaitsForItsFolder` is stricter than what it replaces, since it compares whole folders with Linux's. So are `check` and the workloads, which accept no refused move.
Four tests went with the fetching of whole folders, and have no successor. Each of the 24 deleted reproducers has a real test.

These needed a judgement.

| change | verdict |
|---|---|
| `TestAnHeirWithNoDiskKeepsToItsMemory` got 150 s for each of three scenes, after it had failed with 150 s for all | Accepted. The failed run had printed "it waits", and the returning host had only begun, so it shows no hang. The test is new and promises no time. Its reproducer had 60 s for each step, and a `lost_after` of 3 s where this has 10 s. The bound on memory is the same |
| ad5's test leaves out the image's mapped files, which its reproducer counted | Accepted: on tmpfs they take that memory with no chip. It also counts translations that are not mapped. So the bug ended partly by a new measure |
| `TestBlockedKernelHoldsUpNoOthers` no longer wants `/proc/meminfo` while the kernel is blocked | It follows [k26](bugs/k26-old-bytes-and-old-figures.md), whose proof is sound. But it is a loss: `sort`, `free` and `make -l` wait for a kernel that their job does not use |
| `TestSmallReadsOfAGrowingLogTakeFewMessages` passes on the best of five tries | Weaker than its reproducer, which had one. The bug cost three times the bound or more, so it would probably still show |
| A file or directory that moves while there is no server gives 125 or `ESTALE`, where it was found again | Accepted: nothing is searched for. The tests want the file named, its bytes kept, and the host's files untouched |
| `TestACarriedChangeGoesToNoOtherFileThanWasOpen` starts from this version | A gap: no test has a file move under changes that 0.3.0 has carried |
| The audit's errand `conflict` wants a wait and status 0 | Right for that errand. The audit now provokes no conflict, so only the tests check that both versions are kept |
| `TestAHalfMadeFileKeepsItsTime` has a writer that ends | Accepted. Its case `log` still ends a job with the file open |
| `TestAKillAtEveryStepLosesNothing` dies at the last step if its upgrade has fewer | As strict: it must still be killed |
| `TestALastWriteToARemovedFileIsNotLostInSilence` also goes on if the job is blocked | Accepted: the checks are the same. On a slow host it then tests a write after the loss, and not before |
| `TestTheEmulatorAwaitsASleeperWhereAPipesReaderWould` sends stderr to a file; `giveFolder` reads its file | As strict |
| `rig.Signal` and `rig.Pause` for bare pids; input before `SIGCONT` | As strict. `Signal` refuses 0, but takes its descriptor only as it sends, so its pid must be fresh |
| `dialTCP` and its test | No fault found. A refusal ends all tries at once, and late connections are closed |

**The runner** runs all that test.sh ran: the three linters, the build with no cgo, the models, both simulators with their planted bugs, and the race detector on the same packages.
The simulators still see all cores, by which their seeds go, and the tests that want sixteen have them. Most tests in real time now have two cores of their own where they shared eight, so fewer of their threads run at the same instant.

**Retries that could hide a refused move** are gone from the tests' scripts, which call `taskset` itself, and from the audit's `stunts` and `causes`.
The audit's `one_place` still accepts any `EAGAIN`, where the promise allows it only for want of room. A few guests of the simulator still try again, or ignore it.

## The bugs that stay
A bug may stay only if no right answer can be had, and then must not pass in silence. Two of the thirteen meet both demands.

| bug | proof | silent |
|---|---|---|
| [s12](bugs/s12-replay-undoes-the-hosts-edit.md) | Sound. Chip, ledger and disk are the same with and without the host's write | No: the file is named and copied. The status is the job's |
| [bj1](bugs/bj1-blind-replay-drops-an-equal-append.md) | Sound once the ledger is gone: the file is the same whoever has appended | No: the file is named. The status is the job's |
| [bd2](bugs/bd2-fault-moves-times-under-make.md), a second job | In part. With one date for a chip, one of three demands must fail. That does not show that both reproducers must | Yes, though the server sees the clocks' distance change |
| bd2, a running job | The same | Yes, though a server could compare the clocks again and tell |
| [bk6](bugs/bk6-widening-undoes-the-hosts-chmod.md) | Only given the widening, which is a choice. A refusal would lose nothing, and a user namespace was not tried | Yes. The server cannot tell |
| [bh2](bugs/bh2-cached-files-keep-another-shift.md) | None: one fix was tried, and failed | Yes |
| [af13](bugs/af13-unlock-overtakes-output.md) | None: a round trip for each write would be right, and slow | Yes |
| [ai7](bugs/ai7-open-files-show-appends-out-of-order.md) | None: it needs a protocol that fetches parts of files | Yes |
| [ad6](bugs/ad6-streams-pass-host-memory.md) | None: the entry names the fix | Yes, as far as the entry tells. No answer is wrong |
| [K25](bugs/K25-another-reader-of-stdin.md) | None: the fix was built, and was six times slower | No: 125 |
| [K75](bugs/K75-host-runs-what-a-job-is-writing.md) | None: one design was rejected by reading | No: 125, and the job's version is kept |
| [aq7](bugs/aq7-hosts-nonblocking-open-fails.md) | None: two other fixes rest on the lease, but it is not shown that they must | The host's program gets `EAGAIN`. Rookery says nothing |
| [bk3](bugs/bk3-rsync-cannot-fill-a-read-only-top.md) | None. The guest is root, whom Linux lets fill the directory. That a test demands the refusal is a choice | No: `EACCES` |

## Two changes that came before those
A model that did not write them read them in `git diff 6d5399bb 35489534`.
- `TestAnotherUsersRemovedFileDoesNotOutlastItsServerInSilence` accepts status 0 only if the host's reader has got the job's bytes, which is the right result. Its second case kills the server later, and demands 125 as before. As strict.
- `spec/leases` now allows a Problem with no conflict, only after a deputy was killed in its call. There two histories leave one state, and the old model let the other of them pass with a Note. So a silent wrong answer has become a loud doubt.

## After 77dde77d
Another model that wrote none of the changes read each test, judge, model and reproducer that was changed, moved or deleted since. It judged by reading, and ran none of them against the old code.
Three tests lost their names, and each has a successor. Each of the eleven deleted reproducers has a real test. No seed was changed. The tests that moved to `cores`, `hostnet` and `controller` were compared line by line, and want what they did.

| change | verdict |
|---|---|
| `TestAReadOnlyTreeIsUnpackedByAUserWhoIsNotRoot` skips without user namespaces, and lets root fill what it has itself shut | The second is right, by Linux, and the refusal has a new test. The skip is weaker, because the product is: there, and in a set-gid folder, `tar x` worked at 77dde77d and now fails |
| The audit's `builds` lets the previous program stay, on one host whose clock was set back | Weaker, and right: Linux's `make` does so too. It does not check that the program is in fact dated after the objects, so in those builds alone a lost link would pass. The objects are still compared |
| The audit's `clocks` lets the real clock go back on one host across a `skew` | Weaker, and right by the new rule. Its bound is the furthest skew of any scene, and not that fault's |
| Three tests of the clock, and `latestdate_test.go`, now run as many hosts | Accepted. They want a date that never goes back, which holds only there. One host has new tests. `TestBuildsAreRightWhenTheOneHostsClockIsWrong` is stricter |
| `TestBytesThatTwoReadersGotFailTheCommand` became `TestACopyFromStdinWaitsForAStoppedClient` | Stricter: it wants each byte once. But no test on a real chip now reaches the guard that gives 125 for a reader whom `/proc` does not show |
| `TestNoByteOfStdinGoesToTwoReaders` reads for two seconds, where it read 30,000 times | Accepted: the count was there to pass a second's allowance. It no longer accepts 125 |
| `TestAKernelWaitsForALostHostIfAnothersMachineHasRestarted` hides the host's memos | As strict, for the case in which the wait is still right. The other case has tests of its own, with an old disk too |
| An upgrade's test releases its job by `exec --in` | As strict. But it shows that a running job which waits for a new one now holds an upgrade up, as the manual says |
| `TestInstancesAreToldAgainThoughNothingChanges` counts calls of a fake; the tests of room have fake peers | The first is weaker: nothing in it shows that the call reaches a socket. The real measuring of room has a new test |
| `TestStreamsKeepToTheHostsMemory`, for ad6's reproducer | Stricter: the same 256 MiB, with 24 jobs too, and it checks the bytes. Neither counts the clients |
| aq7's test skips without fanotify | Accepted. The bug stays there, and the manual says so |
| `TestAStallHoldsAProcessAndWakesNone` no longer waits for a stall of the stopped process | Accepted, since a hunt now leaves those alone. Nothing tests one that stops just before it is stalled |
| `TestTurnsAreFewerWhileKernelsAreBehind` has other figures | They state a new policy, with narrower ranges |
| A line of a script takes two messages from the gateway, not three | Stricter, and still exact |
| The emulator's tests want a program of the host's to run there, where they wanted a refusal | As strict: each tells the host's answer from that of the image's namesake |

## After 146cbe8f
A third model that wrote none of the changes read each hunk that takes a line from a test, a model, a guest's test or the audit. It judged by reading. No test was deleted, no seed changed and no workload made smaller.

| change | verdict |
|---|---|
| The audit's `hosts-freeing` attaches to a job that waits for its folder, if its host has lost the state folder since | Weaker, and right by the contract as it now reads. The manual got that sentence in the same commit, so this narrows a promise, and the changelog says so. At first an old copy that still listed the folder counted too, which was mended. The sums are still wanted |
| `spec/advances` lets a write that may block have room for 4, not 3 | Weaker, as the product is: a wide pipe takes more. A write that must not block is held to 3 by a check of its own, which a wrong variant fails |
| `spec/blocks` and `spec/loans` | As strict. Steps were added within the same bounds |
| `other_kinds_are_refused` wants `EINVAL` only for time namespaces | Right: the other two exist now, and have tests of their own |
| `TestPageInChromium` takes tooltips out before it looks for a raw tag | Accepted. A tag that broke out of an attribute would still show, and the page's script no longer counts as a match |
| `TestTurnsAreFewerWhileKernelsAreBehind` wants 8 turns for 16; `TestAComputationHasItsRationAndNoMore` has 14 slices of 0.3 ms for 6 of 0.7; an errand may last 200 ms for 50 | They state new policies, as exactly as the old ones |
| `TestAnySwitchesMayBeOff` draws each switch by itself, since there are over 64 | As strict. Its seeds are the same, and give other sets |
| `TestTheEmulatorInAChroot` has `sh` as a link | Stricter |
| The fake server of `kernel/fs` gives every other file in a pack | Stricter |
| The tests of delegated descriptors, engines, balance, warmth, releases, the page, the folder's link, and those that name a set of switches | Only helpers, names and signatures |

**Two proofs that no right answer can be had.** Each is sound for a narrower case than its reproducer, and each reproducer has a right answer that was not built. Their entries now say so.

| bug | the proof holds | the reproducer |
|---|---|---|
| [bd2](bugs/bd2-fault-moves-times-under-make.md) | for a product that a job with no folder on that machine made between two comparisons of the clocks | makes its product in a job that has the folder. So the step is known to be later, and both histories have the same answer |
| [bk6](bugs/bk6-widening-undoes-the-hosts-chmod.md) | after the server is lost | loses no server. A descriptor from the file's opening would need no `chmod`. The check wrongly said that the server has one already: it has so only of a program |

## After 091e1c92
A fourth model that wrote none of the changes read each file that lost a line in spec/, test/, the simulators, `check` and the guests' tests. It judged by reading. No seed was changed, and no workload of a fault test made smaller.

| file | verdict |
|---|---|
| spec/advances | Was weaker than at 146cbe8f. It is now byte for byte as then, since wide pipes are gone |
| test/audit: freeing.py, faults.py, rig.py | Were weaker. They are now byte for byte as at 146cbe8f, since a host brings its folders back unaided |
| test/hosts/rack | It judges nothing, so it is neither. Each host now has a session, so figures from before and after cannot be compared |
| replication/sim/damage_test.go | As strict: the same 160 seeds, calls and checks, each in a subtest |
| harness/check/ailing.go | As strict. `slow-everywhere` now slows all hosts in one change, as it claimed to. One that was slow alone for a second was right to give up its kernels |
| kernel/pipelines_test.go, guest/tests/flow.c | A count of messages went with its short cut. The case that replaces its guest is stricter: the same stream, and SIGPIPE as on Linux |
| storage/folder/override_test.go | It wants success where it wanted a refusal, and so no longer that the filled directory's ctime stands. That follows the product, which widens the directory again. The one that is not filled is checked as strictly |
| test/folder_filling_test.go, folder_errors_test.go | Stricter: two more kinds of host, and `umount` with no retry |
| test/random_calls_test.go, emulator_test.go; fs/fakehost_test.go; stamp_test.go; timing_test.go; pipeline_test.go | As strict: additions, names and signatures. The new random calls kill no server while a job has a removed file open, which is where [one error](trying-to-break-0.4.md#after-091e1c92) is |
| test/swell_test.go, emulator_exactness_test.go; kernel/testdata/seeded.c | As strict: the same sizes, steps and checks, now for an ordinary user too |
| hostnet/dial_test.go | As strict for root. For a user whom Linux refuses the filter it skips, where it failed before it had tested anything |
| insight/compare_test.go | The cases of 0.1.0's reports went with that code, and the changelog has the step |
| test/open: bk6, bd2 | Narrower, and their old cases are tests that pass |

| bug | its proof | the reproducer |
|---|---|---|
| [bk6](bugs/bk6-widening-undoes-the-hosts-chmod.md) | Sound once every process is lost. For a directory it shows only that one cannot have both `tar x` and the host's `chmod`, so that is a choice | Killed only the server, whose descriptors could have been kept as its locks are. It now stops the chip, and is covered |
| [aq7](bugs/aq7-hosts-nonblocking-open-fails.md) | Sound for a file that is older than the server's watch, on a chip that bears a loss of power | Had neither. It now has both, and is covered |
| [bd2](bugs/bd2-fault-moves-times-under-make.md) | Sound for a rise while the folder's host is down, and in part for a fall | Is covered. It acts the step out with `touch -d`, so no fix could pass it. A fall has none |
| [K25](bugs/K25-another-reader-of-stdin.md) | None. An exact design exists, and is slow | Is not covered. The status is 125 |
