# The audit: checking the promises from outside

`rookery check` was written from the documents, before its author had read the kernel or the replicas. The promises and the last
results are in [docs/promises.md](../docs/promises.md). All runs here shared a 32-core machine with other work, at load averages of
70 to 3,000.

## Bugs that it found

### A file of the image read as another file (a wrong answer; fixed in 37475df)
`TestBuildUnderFaults`, confined to two cores, failed twice in about twenty runs. Once the linker complained that
`/lib/ld-linux-riscv64-lp64d.so.1` defined `luaopen_math`: it had been given the bytes of `lmathlib.o`. The other time the job ended with
status 127 and stderr was not kept; a loader that is given an object file for a library ends so, but that is a guess.

No fault was needed. A kernel keeps the contents of small files that it has been granted, keyed by inode. Inodes of the image are
`{home 0, serial n}`, and so is the n-th thing that kernel 0 names. Every other table tested the volume first, and `read` did not.

*How it got past.* It takes a small file made on kernel 0, read on another kernel, and an image file with just that number read there
while the grant lasts. The file system's tests had images of a few files, and the builds had been lucky. `rookery check` cannot see it at
all, since it uses no image. What found it was one real build, repeated, on a chip that stays up so that its serial numbers move on. Keep
both kinds of test. `TestImageFileIsNotTakenForAGrantedOne` fails without the fix; with it the build passed 48 runs of 48.

### The minority ran on for more than two seconds after a pause (fixed in 1d34126)
On 64 kernels a witness behind a cut had a write confirmed that was sent 2.41 s into it. Its calls took 1 to 2 ms, so the host was not
to blame. A storm had stopped that instance five seconds earlier.

The majority's lease was 1.4 s plus the *lag*, the worst delay lately seen. The event loop knew not to count a pause as lag, but the round
trip of a roll call counted too, and an answer that waits in a socket during SIGSTOP has a round trip of seconds.

*How it got past.* `TestMinorityStops` cuts a chip that has had no other fault, and the chaos tests do not time the minority. It also takes
a question under way at the moment of the pause: 19 real cuts of 16 kernels made during a pause, on purpose, did not show it.

| tried | result |
|---|---|
| a fixed lease | the two seconds hold, but with 400 ms of delay each way a roll call takes 1.6 s, and the chip never runs again (`TestSlowNetworkCausesNoTakeover`) |
| a fixed lease, and 400 ms of grace for a late answer whose roll call began after another late answer came | both hold, and the chip runs at 900 ms each way. A pause makes answers late once; only real slowness does so twice running. Kept |

`TestMinorityStopsAfterPause` fails without the fix. In every run since, the last change on a minority side was sent less than 1.4 s into the cut.

### Not bugs, or not fixed
- **Two runs stood still for 90 s**, on 5 and 16 kernels, and so failed: they had been given a patience of 90 s. A third chip stalled over the
  same seconds and recovered. Another chip of 1,000 kernels was syncing to the same disk (load 1,757; tasks waiting for I/O 71% of the time),
  and single calls were still being answered, after 10 to 70 s. No answer was wrong. Later runs used the default patience, three minutes.
- **`mremap` to a fixed address fails with ENOMEM** if a thread on another kernel reserved that range, since it lies in another arena. The
  refusal is clean, and the table of calls admits it. The checker now remaps within one reservation.
- **A job with `--via` is lost in a cut of more than two minutes** (tried: 135 s; one without `--via` went on). That is by design, but no
  document said so.
- The guest tests, run in a loop on 8 kernels through 248 restarts, had one timeout at 100 s: `migrate`, in its last case. The whole file takes
  28 s with no fault, and that case alone then passed 387 runs of 387 under restarts, so it is taken for slowness.

## Planted bugs
`go test ./test -run Planted -planted` compiles each in, and runs `check` for 15 s at a time until it is found. A chip that only stands
still does not count. At 5d344ac:

| bug | found in run | as |
|---|---|---|
| running an entry before it commits | 1 | a kernel halts: "history is lost" |
| voting from an old disk | 1 | Raft panics, and the instance cannot stay up |
| ignoring the majority rule | 1 | promise 4: a change 3.9 s into a cut |
| skipping a holder in the recall of a mapping | 1 | promise 2 |
| skipping a holder in a revoke | 1 | promise 2 |
| returning from a revoke before the holders have answered | 1 | promise 2 |
| returning from an unmap before the holders have answered | 2 | promise 2 |
| carrying a right with a thread | 1 | promise 2 |
| delivering a hand-off twice | 1 | the guest dies of SIGSEGV |
| losing one register in a hand-off | 1 | promise 3 |

Three of them trip the system's own guards, or kill the guest, before a client sees a wrong answer. An old disk's vote could lose data only
if another seat lagged, which the rule of one bad disk on a whole chip all but forbids; the simulator's `TestOldDiskDoesNotVote` stages that.

**The checker at first missed the revoke that does not wait**: 0 finds in 10 runs with storms on 5 kernels, and 0 in 10 with cuts on 16. The
recall leaves together with the revoke's answer, so it beats any later request, unless the holder is cut off *and still running*. That is so only
for the 1.4 s of a lease, and a revoke seldom fell there. Hence the ambush (`internal/check/ambush.go`): teams hold their withdrawals back
until the moment of the cut, and meanwhile only load. The like bug in unmap is still the hardest: it was found in run 1, 9 and 2 of three tries.
In a fourth, at b79e9d1, nine runs showed no breach of promise 2: seven passed, and two failed in other ways. So `-planted` can fail on that
bug, and a short `check` is weak evidence against it.

## Choices
- **A client for each thread, and the host's clock.** A flag in shared memory that says "the unmap has returned" would travel behind the recall,
  and hide that nobody waited. So a thread takes over the stdin and stdout of a second job, through `/proc/PID/fd`.
- **A Go guest without Go's runtime.** C needs a cross compiler or an image. Go's runtime shares pages among its threads, which would order the
  races and stop a thread behind a cut. The agent is linked to start at its own entry, and has no logic: it makes the call that it is sent. Neither
  alternative was built.
- **Rights are not checked with Porcupine.** An unmap is not atomic, on Linux or in the promise. Uses are held against intervals, and only the
  values that they read and write are searched for an order.
- **Many small objects.** Each has some dozens of calls, so no search has run out of time, and a violation fits on a screen.

## Not covered
`check` runs on one host, and no run had more than 256 kernels or lasted more than 11 minutes. It does not cut the power, fill a disk, or try
sockets, signals, futexes or `exec` under faults; other tests do some of that. It times faults to meet withdrawals but not each step of a
migration, which it hits only by chance.

## A kill at every step

Random faults meet a given step of a migration only by chance. `TestKillAtEveryStep` plays one operation in the simulator, lists each
party's events, and replays the seed once for each, with that party killed there and restarted after 1 ms or after 1 s.

| operation | events on the chip | runs |
|---|---|---|
| a whole process moves | 94 | 132 |
| a thread moves, and touches its dirty pages | 437 | 780 |
| revoke | 134 | 280 |
| munmap | 312 | 636 |

All passed, in 120 CPU-seconds on a shared host. Killing after the other instances' events as well (`-every-event`) changes only when
the others notice, and takes over three times as many runs.

Of five planted bugs it caught four. A message delivered twice, and an heir that cuts the window it inherits, pass without a kill and fail
with one in all four operations. A holder that keeps its TLB, or its mapping, fails even without. It missed a message that is acknowledged
before it commits, which `TestChaos` is there to catch.

A second reading of `replica/majority.go` found that only a witness's answer ended a run of late answers. An instance that lived on relayed
stamps therefore took two pauses, however far apart, for a slow network (`TestPausesFarApartEarnNoGrace`).

## A second reading: were the fault tests loosened?

Somebody who had written none of the code read every changed or deleted line in the history of `internal/sim`, `internal/check`, `spec`, the
tests of `internal/instance`, `internal/kernel/sim_test.go`, `test/check_test.go`, `test/faults_test.go` and `guest/tests/races.c`.

| change | as strict as before? | what was done |
|---|---|---|
| 66b24d1: the simulator's planted forks also count as caught by a "history is lost" or "diverged" halt | No. A blind shadow could have passed behind the chip's own guard | Undone; all nine are caught as first written |
| 64abdf8: `TestSeedRepeats` tries two seeds, not four | No | Undone; it passes |
| 36a23ab: while agents start or finish, `check` lets a call wait its whole patience, not half. It also fails if no call is made | No to the first; the second is stricter | Half again, and the new rule stays. `TestPromises` passes |
| e439b9d: `races.c` races 32 rights a round | In part. It has 1,024 races for 400, wants every granted use to succeed, and tries loads. But in its unmap and revoke cases a page has one writer where it had four, an address is given 8 times for 100, and no root is revoked twice | The old file is back beside it, as `contests.c`, and passes on 1 kernel and on 8 |
| `Chaos` fills no disk on fewer than three kernels | No, but nothing is promised there | Left. With it, 48 of 80 such seeds fail. In all 12 that were looked into, a client had been told that the disk was full, and so had jobs with no answer |
| `TestFaultsUnderLoad` waits for the victim's own count of take-overs | It is strict now: a seat must be seen running the victim's kernel, and the count must survive the hand-back | Left |
| 64abdf8: `Unwatch` turns the shadow off | Yes. Only two tests use it, which fork a kernel on purpose and want the halt | |
| 64abdf8: `TestChaos` tries 13 seeds under `-short` | Yes, without `-short` | |
| 36a23ab: a right ends when *any* later change has returned | Stricter | |
| d11d0ee, 5d344ac: teams that only load come with an ambush, and not by chance | Stricter, by the planted revoke that only the ambush finds | |
| 40226e8: a planted bug follows a change of type | Yes | |
| the rest | Yes: helpers, messages and new cases. No line of a model in `spec` was changed | |

The changes to `Chaos` and `TestFaultsUnderLoad` were made before their first commits, so there is no old text to compare with. The same holds for
the planted bugs that count a panic as caught: one in the simulator, and one for `check`. They show that the bug does not pass in silence, and not
that the checker would see its wrong answer.

One weakness is old. With "running an entry before it commits" planted, the first seed ends in a panic of Raft's, so the shadow's report has to come
from the second worker's seed. It would be missed if that worker had not begun by then.

### The fix to the run of late answers (3acc503)
It is right as far as it goes. It only ever withholds grace, and only while the lease has 400 ms left, and its test fails without it. But a stamp
has a third way in: a witness's own roll call sets it in `onPong`, without ending the run. A scratch test of two pauses with only such a roll call
between them got 400 ms of grace, as would any instance that gets no timely stamp between them. It takes a question under way at both pauses, and
neither a timely answer nor a batch from another instance while the stamp is fresh. No chip has shown it, and it bears on promise 4 alone.
e1fc2ab passes that stamp through `relayed`, and was read too: the stamp comes out as before, unless the clock was set back, when it is refused.
Two pauses with no timely stamp of any kind between them still earn the grace.

### Running many seeds
`TestChaos -seeds 10000` in one process with 12 threads got only 2 to 4 cores of a busy host, and was stopped at about seed 3,360 after 640 s,
with no verdict. A second try with less garbage collection was no faster, and was stopped after a minute. As 25 processes of 400 seeds each, with
a scratch flag for the first seed, 10,000 seeds took under four minutes. Those are the runs in [promises.md](../docs/promises.md).

### Promised, and not checked by `rookery check`
| promise | what else checks it |
|---|---|
| a real build gives the right output under faults; the image; `/job` and its copy to the host | `TestBuildUnderFaults` |
| promise 1 for sockets, signals, futexes, `exec`, locks, terminals, and reads or writes of more than a few words | `guest/tests`, mostly without faults |
| what is saved survives a loss of power: SIGKILL leaves the host's cache whole, so a missing sync passes | `TestChaos`, on simulated disks only |
| a full disk stops only its instance; two bad disks are refused; a diverged replay halts | the simulator's scripts |
| promise 2 for a truncate and for `mmap(MAP_FIXED)` over a mapping | `guest/tests`, without faults |
| promise 3 at each step of a move, which it meets only by chance | `TestKillAtEveryStep` |
| promise 3 for signal masks, pending signals, `fcsr`, and the ten integer registers that carry no pattern | not looked into |
| promise 4 for a call that is sent in the first two seconds, which is only held to promise 1 | |
| promise 5 for a majority that has lost more than one of over seven instances; the end of a client unheard for two minutes | by hand, for the client |
| promise 6 for stderr, and for an exit status other than 0 | `test/job_test.go`, without faults |
| several hosts, and clocks that differ, unless it is given such a chip and others do the faults | `TestHostIsLostAndReplaced`; [many-hosts.md](many-hosts.md), where promise 5 was broken |
| that kernels share no memory, that Linux programs run unmodified, and every figure of speed or size | other tests, and `rookery bench` |

"Purely local work may continue" allows and does not promise, so nothing checks it.

# The second audit: real work as load, and hostile parties

Another reader, who had written none of the system, went through the documents again and built what the table above lacks. All runs
shared 14 cores with other work, at load averages of 80 to 250, unless [promises.md](../docs/promises.md) says otherwise.

## What was added
| | what it asks |
|---|---|
| `check --load` | `build`, `day` and the sharing workloads run again and again beside the agents. Each checks its own answers; `build` against qemu-user's |
| `grind` (`TestGrind`, and a load) | gangs of threads on several kernels make random calls, with arguments of the right kind, on the same few descriptors, names and pages. They are killed in mid-call, and must go away |
| `thrice` (`TestStoriesComeOutAsOnLinux`, and a load) | 600 random steps on memory, files, names and capabilities must come out the same on one kernel, on the move, in turns on several, and on Linux |
| `TestHogs` | 29 ways to take something without end. An instance whose kernel has 32 MiB must stay under 192 MiB |
| `guest/tests/hostile.c` | translated loads and stores at addresses that could wrap or alias; new memory is zero; damaged ELF files; wild `clone`s and signal frames |
| `TestCopyBackStaysInItsFolder` | links and folders that change places cannot lead a job's files out of its folder |
| `TestIntruderOnEverySocket` | noise, huge frames, and overheard frames that are repeated, reordered, cut short or lengthened, while `check` runs |
| `TestIntruderWithoutTheKey` | the like on hosts' ports, with no certificate, its own, or the chip's without its key |
| `TestGuestsWhileHarried`, `TestStreamsAndStatusWhileHarried` | the guest tests, stderr, exit statuses and `status`, under faults |

## Bugs that it found

### A guest could halt a kernel with one call (fixed in 88041d9)
`FUTEX_CMP_REQUEUE` compared its word before anything had checked that it was aligned. At the last byte of a page the read ran off the
page, and the kernel panicked. Two of the first three wild runs of `grind` hit it.

*How it got past.* `random_calls` draws each argument from all kinds, so the call, its command, a valid second word and a bad first one
all but never came together. `FUTEX_WAIT` makes the same two calls in the other order. `requeue_from_the_last_byte_of_a_page_is_refused` has it.

### A signal to a group could miss a child (fixed in b75ea78)
Three of five runs of `grind` never ended: one process had outlived SIGKILL to its group. A signal reaches a group by walking from parents to
children. The `fork` of a process that spans kernels waits for them, and a walk that came meanwhile signalled the parent and saw no child. So Ctrl-C,
too, could leave a process behind. The child now gets the signals that it missed, and dies with a parent that was killed.

Starting the fork again, as Linux does for a signal that is pending at its start, was not built: with a timer that is shorter than the fork, it would never end.

*How it got past.* The fork bomb's processes have one thread, so their forks are one step, and its test kills again and again until none is left.
`signal_to_a_group_reaches_a_child_that_is_being_forked` kills once. It hangs without the fix.

### A guest could make an instance grow without bound (fixed in ff10482)
| by | an instance, for a kernel of 32 MiB | now |
|---|---|---|
| items in many epolls | past 512 MiB in 4 s, and stopped there | they come out of a quarter of the kernel's memory: ENOSPC |
| open files of `/proc`, each with its text | the same | the same quarter: ENOMEM |
| shared anonymous mappings, an inode each | 235 MiB for one process | they count as files: ENOMEM |
| full terminals | 326 MiB, and no more | one for each MiB, and at most 1,024 |

*How it got past.* Each object had a bound of its own, and the one test of a hog used `malloc`. The other 25 ways were bounded already; the
largest of all 29 was then 86 MiB. A hog can still use up what its kernel allows, and honest work there is then refused too: jobs have no quotas.

### A kill on 1,000 kernels waited a minute, and failed (34dda07, if the guess is right)
The first `check` on 1,000 kernels ended with no verdict: "waiting for process 14933 to end". That process had had SIGKILL. The host had 32,768 pids
and 11,000 threads, and went through the numbers about once a minute, so most likely a new thread had got that pid. That was not seen, and
a second run before the fix did not fail. The wait now knows a process by its start time too. *How it got past:* no chip of that size had had faults.

### An idle kernel was not handed back (fixed in 65509c9)
`TestChaos` failed at seed 128580, one of 33,000 new ones, and at 1020315 and 1054674 of 100,000 more, at b9aa312. Every instance was up and every job
answered, but a stand-in kept a kernel. It held the kernel's own seat to be unsteady although that had the whole log. Only an accepted
append made a seat steady again, and an idle kernel appends nothing. The stand-in now asks again.

The fix changes what all later random choices are, so that the three seeds now pass shows nothing. They were traced afterwards, at b9aa312. In all three the
lossy network delivered the restarted seat's refusal of its first append 70 to 200 ms late, when it had caught up. With the fix switched on just before that frame, so
that the run is the same until then, each kernel is back within 0.5 s. A late word of a closed socket has the same effect, and was at first taken for the cause:
`TestIdleKernelIsHandedBack` stages that, and passed without the line that two of the seeds need. `TestIdleKernelIsHandedBackAfterAnEcho` stages the refusal, and does not.
100,000 other seeds then passed, where about two would have failed. *How it got past:* it takes some 40,000 seeds, and 20,000 had been run.

### Not bugs, or not fixed
- **The checker's own false alarm.** `migrate`, as a load, failed after a pause and a cut of over 8 s in all. It takes a refused move for lost registers, and
  its message does not say which it saw. Promise 3 allows the refusal, and a pause of 10 s brought one on. Loads now compare the registers after a refusal too, and ask again (77d2ce2).
- **Forced moves ruin a compiler.** With `--least-moves 100` on 16 kernels and no fault, one `gcc -O2` took 81 s for 8, with 771 moves and 397,000 page
  transfers (at 0dcf84b or just after). Under faults a build had not ended after 21 minutes, and that soak was stopped. So `check` forces no moves when a build is among its loads. The balancer has since
  learnt to pass over large processes; that was not measured here.
- **Where two errors apply,** Rookery's can differ from Linux's, and depend on the kernel: `link` of a folder onto a name that exists gives EEXIST or EPERM.
  A `pread` with nothing to read gives EFAULT for a bad buffer, which Linux never looks at.
- **What is stored past the end of a file,** through a mapping, reads as zero once the file has grown. Linux's memfd keeps it. `thrice` avoids these three.

## Not covered
An intruder tells no well-formed lie: instances trust each other, and whoever can open their sockets owns the chip. It did not overhear TLS between
real hosts, only its own handshakes. gdb's port got no garbage. `grind` has no right answers, so it finds only halts, hangs and divergence.

## Were the fault tests loosened?
Every changed or deleted line of the tests, the simulator and the checker from c644d46 to 65509c9 was read, and two older changes. The models in `spec`
changed with the protocol, and only their bounds were reviewed. The simulator's faults, patience and history checks did not change.

| change | as strict as before? | what was done |
|---|---|---|
| 5792e41: `check --state` numbers its objects from the clock | Yes. Names change, and no check does. Two checkers that start within seconds on one chip could collide, which would be a false alarm | |
| cc2afc6: `TestChaos` always runs a seed for each worker | Yes: it runs the same seeds, or more | |
| `TestChaos -symptom`, which the planted bugs use | Yes for `TestChaos`: any failure fails it. A planted bug must show the same symptom, but may now take 2,000 seeds to, where a first failure of another kind ended the search | Left |
| the two planted withdrawals that do not wait are sought with `strand`, not `cut` | Yes: the same symptom, from a fault that every `check` now does | |
| `vm`'s random fight unmaps pages, and let any last call end with EFAULT, ENOMEM or EEXIST | No | Mended: only a call that overlapped the hole may, and even seeds make none |
| `spec/pages` ran two of its bounds only with `-larger` | No | Both are back in the ordinary run. Two larger bounds that had been dropped from `-larger` are back too, and hold ([checking-the-models.md](checking-the-models.md)) |
| two stories of `vm` load where they stored | Yes, with the new ones: a store now takes a hand-over, whose races have stories of their own | |
| `TestHosts` asks again for a move that is refused | It no longer wants a lost host's kernel back within 8 s, which nothing promises. Any other error still fails it | Left |
| `TestHosts`, `TestHostIsLostAndReplaced` and `TestDiary` name other instances | Yes: the same hosts, in the new layout | |
| `steps.c`, the copy-back race, the guest cases and the translator's tests | Yes, or stricter | |

Promise 4's limits gained an exception, for a minority that still hears everybody. That narrows the promise, and no test was changed for it.
The change of 77d2ce2, above, is this audit's own, and nobody else has reviewed it.

# Earlier runs

## The audit of 603ee59
No run on real processes failed, but [one seed of `TestLaggingBackups`](#an-idle-kernel-stayed-at-its-stand-in-once-more-fixed-in-4d04351) did, of 1,920. The loads and disks were as
[promises.md](d59d5dab/audits.md#the-last-audit) gives them for 8f01c16. Each run had an 8-core machine, but the seventh, at full size, which shared 30 cores. The last is the soak.

| kernels | seed | seconds | rounds of load | calls | objects | withdrawals / uses refused | own moves / refused | last change behind a cut | faults + steps of storms | result |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 | 3397747931 | 933 | 21 `build`, 32 `day`, 1 `thrice` | 700,884 | 2,611 | 1,525 / 14,754 | 8,436 / 0 | none | 181 + 105 | all kept |
| 9 | 4082446538 | 914 | 66 `build`, 58 `day` | 1,624,732 | 10,438 | 7,794 / 73,265 | 41,697 / 2 | 1.39 s | 174 + 110 | all kept |
| 16 | 2367769079 | 962 | 29 `day`, 97 `hotpage`, 86 `migrate`, 82 `revoke`, 1 `thrice`, 46 `unmap` | 796,358 | 4,084 | 2,118 / 19,285 | 11,542 / 6 | 1.34 s | 178 + 110 | all kept |
| 64 | 3446429675 | 930 | 11 `build`, 21 `day` | 1,357,563 | 8,393 | 3,158 / 28,404 | 17,447 / 14 | 1.35 s | 158 + 87 | all kept |
| 256 | 773327925 | 920 | 19 `build`, 21 `day` | 2,416,666 | 15,800 | 8,176 / 79,197 | 48,728 / 10 | 1.32 s | 130 + 64 | all kept |
| 256 | 3159676654 | 933 | 29 `day`, 15 `grind` | 2,777,348 | 17,672 | 9,034 / 86,047 | 54,487 / 16 | 1.35 s | 136 + 79 | all kept |
| 256 | 1385283837 | 561 | 8 `build`, 10 `day` | 1,192,483 | 8,228 | 3,989 / 38,332 | 24,000 / 4 | 1.34 s | 72 + 44 | all kept |
| 1,000 | 1490177089 | 632 | 10 `build`, 5 `day` | 1,208,537 | 8,673 | 4,357 / 41,420 | 26,372 / 6 | 1.11 s | 67 + 42 | all kept |
| 1,000 | 1536941694 | 631 | 6 `day`, 7 `grind` | 1,160,563 | 7,721 | 3,718 / 34,613 | 22,105 / 10 | 1.20 s | 68 + 52 | all kept |
| 16 | 2952216484 | 3,634 | 70 `build`, 124 `day`, 157 `grind` | 3,162,564 | 16,361 | 8,336 / 75,642 | 45,690 / 37 | 1.38 s | 699 + 381 | all kept |

On five real hosts with 4 cores each and 40 kernels, the 20 faults left all kept (seed 1728955522, 841,562 calls, 30 builds, longest stall 1.95 s). 100,000 seeds of `TestChaos`, 3,000 of `TestInvariants`,
1.7 million of the other seeded tests, `bench survive`, 4,592 aimed kills and the hostile tests passed.

After the fix, at **4d04351**, only these were repeated, with 100,000 seeds each of `TestChaos` and `TestIdleChipHeals` and 10,000 of `TestLaggingBackups`, which passed.

| kernels | seed | seconds | rounds of load | calls | objects | withdrawals / uses refused | own moves / refused | last change behind a cut | faults + steps of storms | result |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 | 789732283 | 608 | 13 `build`, 20 `day` | 457,776 | 1,572 | 885 / 9,243 | 5,116 / 0 | none | 116 + 72 | all kept |
| 64 | 1537109682 | 615 | 8 `build`, 14 `day` | 935,875 | 5,770 | 2,236 / 19,643 | 12,230 / 13 | 1.31 s | 108 + 72 | all kept |
| 256 | 1729976781 | 615 | 12 `build`, 14 `day` | 1,719,457 | 11,329 | 5,449 / 55,458 | 34,898 / 9 | 1.37 s | 87 + 55 | all kept |
| 1,000 | 710056103 | 648 | 9 `build`, 5 `day` | 1,071,304 | 7,342 | 3,562 / 32,087 | 20,767 / 3 | 1.12 s | 64 + 37 | all kept |

## The audit of 278a746
It was to be the last, and had [one failure](#setting-a-lock-made-garbage-faster-than-it-was-collected): `TestHogs/locks`. So it was made again, at 603ee59. The runs, machines and sizes were the
same, but that the one at full size had 15 minutes.

| kernels | seed | seconds | rounds of load | calls | objects | withdrawals / uses refused | own moves / refused | last change behind a cut | faults + steps of storms | result |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 | 2510166653 | 944 | 16 `build`, 28 `day`, 1 `thrice` | 558,549 | 2,207 | 1,338 / 11,994 | 7,009 / 0 | none | 173 + 110 | all kept |
| 9 | 3734303094 | 907 | 52 `build`, 50 `day` | 1,360,577 | 7,864 | 5,849 / 52,119 | 29,701 / 1 | 1.34 s | 172 + 87 | all kept |
| 16 | 3070452479 | 973 | 26 `day`, 86 `hotpage`, 75 `migrate`, 72 `revoke`, 1 `thrice`, 39 `unmap` | 728,360 | 3,824 | 1,870 / 17,044 | 10,325 / 8 | 1.35 s | 179 + 116 | all kept |
| 64 | 377731938 | 926 | 6 `build`, 12 `day` | 937,852 | 5,826 | 1,905 / 16,968 | 10,282 / 9 | 1.34 s | 143 + 78 | all kept |
| 256 | 3187672484 | 921 | 13 `build`, 17 `day` | 1,984,322 | 12,465 | 5,831 / 55,757 | 34,504 / 13 | 1.36 s | 131 + 71 | all kept |
| 256 | 85403277 | 925 | 24 `day`, 15 `grind` | 2,182,897 | 14,322 | 7,078 / 66,103 | 41,661 / 3 | 1.37 s | 136 + 79 | all kept |
| 256 | 987936325 | 916 | 16 `build`, 16 `day` | 2,277,302 | 15,688 | 8,121 / 78,939 | 48,613 / 14 | 1.32 s | 119 + 70 | all kept |
| 1,000 | 3816618118 | 616 | 9 `build`, 4 `day` | 1,045,360 | 7,185 | 3,464 / 32,636 | 20,390 / 9 | 1.10 s | 65 + 45 | all kept |
| 1,000 | 412704563 | 637 | 5 `day`, 6 `grind` | 941,301 | 6,584 | 2,876 / 26,905 | 17,376 / 8 | 1.20 s | 62 + 41 | all kept |

On real hosts the same 20 faults left all kept (seed 2696766022, 729,632 calls, 26 builds). 100,000 seeds of `TestChaos`, 3,000 of `TestInvariants`, `bench survive`, the 4,592 aimed kills and the other
hostile tests passed. The soak was stopped after 1,594 s, with no verdict, to begin again on the new commit.

## The second audit
This is how promises.md told it then.

### Faults that are aimed
On real processes, at 0dcf84b, with the state in memory, on 14 cores that were shared with other work (load average 150 to 225).
[The journal](faults-on-real-processes.md) says how they are done.

| command | faults | result | took |
|---|---|---|---|
| `rookery bench survive --quick` | on 256 kernels, 12 each of SIGKILL, SIGSTOP, an emptied disk, an old one and a corrupt one. A third hit an instance that ran `make`. 60 take-overs | 6 runs of the ten builds equal qemu-user's, and 1,665,000 lines of stdout are in order | 11 min |
| `go test ./test -run RealStep -stride 1 -timeout 1h` | 4,592 SIGKILLs on 8 kernels: each party, at 7 stages of 95 messages, restarted at once or left down. Moves of a process (84), of a thread (1,386) and by another (546); a revoke (784); unmaps of a file (896) and of private memory (896) | every step was hit, and no promise broken | 13 min |
| `go test ./test -run 'ResumeUnderLoad\|RefusalNames\|RefusalAfter\|FullDiskStops'` | all killed, or `down`, with and without a reboot; two bad disks of five, and three; a reboot with nothing synced; one full disk | the job resumes, or `up` names the disks; nothing confirmed is lost | under 1 min |
| `go test ./test -run Planted -planted` | ten planted bugs | each is found by the first run of `check` | 2 min |

The first also passed at 9b98dae, at b9aa312 and at 65509c9 (11 runs of the builds, 61 take-overs), and the second at ed6bb55, b9aa312 and 65509c9.
At 65509c9, 1,021,440 races of a use against `munmap`, `mprotect` or a revoke on 64 kernels had no late use ([the journal](unmap.md)).
A reboot here is a new boot id: the host's cache stays whole.

### At 65509c9
Commit **65509c9**, with the translator on, `durability = "power"` and the state in memory. All seeds were new. No run failed, and none was repeated.

| promise | what was counted, in the eight runs below | result |
|---|---|---|
| 1 | 9,750,751 calls on 82,961 objects; 55 rounds of `build`, whose 4,486 objects equal qemu-user's; 156,646,206 changes of `day` | kept |
| 2 | 46,027 unmaps, protections and revokes, which refused 438,370 uses | kept |
| 3 | 294,387 moves that a thread asked for, besides the balancer's and those of the loads | kept |
| 4 | 184 cuts. The last change on a minority side was sent 1.39 s into one | kept |
| 5 | 731 faults, and 460 steps of storms | kept |
| 6 | every one of those calls, by 8,972 clients | kept |

```
rookery check --kernels 64 --load build,day --scale 0.05 --duration 10m    # the third row
rookery check --kernels 16 --load build,day,grind --duration 1h            # the soak
```

| kernels | seed | seconds | rounds of load | calls | objects | withdrawals / uses refused | own moves | last change behind a cut | faults + steps of storms | result |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 | 550052531 | 624 | 40 `day`, 37 `grind`, 3 `thrice` | 777,649 | 6,527 | 4,478 / 40,806 | 26,116 | none | 140 + 91 | all kept |
| 16 | 314128623 | 634 | 295 `hotpage`, 300 `migrate`, 273 `revoke`, 3 `thrice`, 155 `unmap` | 1,283,806 | 10,746 | 6,834 / 63,731 | 42,152 | 1.38 s | 147 + 97 | all kept |
| 64 | 2119042986 | 616 | 27 `build`, 31 `day` | 2,338,299 | 18,319 | 9,911 / 98,884 | 65,425 | 1.39 s | 128 + 74 | all kept |
| 256 | 1077663804 | 619 | 25 `build`, 23 `day` | 2,388,796 | 22,338 | 12,445 / 119,632 | 82,142 | 1.35 s | 105 + 61 | all kept |
| 256 | 1716350693 | 197 | 3 `build`, 3 `day`, at full size | 430,804 | 3,112 | 1,469 / 15,068 | 9,841 | 1.24 s | 25 + 18 | all kept |
| 1,000 | 697304092 | 335 | 3 `day`, 6 `grind`, 1 `thrice` | 821,670 | 8,116 | 4,360 / 40,337 | 28,021 | 1.12 s | 46 + 21 | all kept |
| 1,000 | 2136626306 | 620 | none | 1,021,481 | 8,282 | 4,131 / 37,899 | 25,932 | 1.14 s | 73 + 50 | all kept |
| 1,000 | 3026405104 | 620 | 3 `day`, 5 `grind`, 1 `thrice` | 688,246 | 5,521 | 2,399 / 22,013 | 14,758 | 1.20 s | 67 + 48 | all kept |

The first six shared about 19 cores with each other and with other work. The last two had an 8-core machine each. The loads were at `--scale`
0.02 on 5 and 16 kernels, 0.05 on 64, 0.1 and 1 on 256, and 0.01 on 1,000. At full size a round is the ten builds, or 40,000 processes
that are offered 2 million changes a second for 10 s.

**The soak,** on five shared cores, is not in the sums above. Weighed once a minute, the chip took at most 2,677 MiB of memory and 335 MiB of disk in the
first half hour, and 3,158 and 315 in the second. The medians of each ten minutes were 1,386, 2,209, 2,014, 1,754, 1,888 and 2,248 MiB of memory.

| kernels | seed | seconds | rounds of load | calls | objects | withdrawals / uses refused | own moves | last change behind a cut | faults + steps of storms | result |
|---|---|---|---|---|---|---|---|---|---|---|
| 16 | 744389904 | 3,630 | 119 `build`, 175 `day`, 160 `grind` | 4,794,038 | 30,366 | 17,622 / 176,321 | 110,073 | 1.38 s | 766 + 459 | all kept |

### The rest of what the documents promise
At the same commit. [The journal](#the-second-audit-real-work-as-load-and-hostile-parties) says what these tests do, and what they found before it.

| promise | what was done | result |
|---|---|---|
| 1 to 5, through faults that overlap, lost power and full disks | `TestChaos`, seeds 2,000,001 to 2,100,000; the kernel's `TestInvariants`, 3,000 seeds | pass |
| 1, for sockets, signals, futexes, `exec`, locks, timers and terminals; 6, for stderr and any exit status; `status` answers during faults | `-run Harried -harried 15`: 994 runs of guest cases, and jobs that fail, through 457 faults | pass |
| programs see one machine | `thrice`, as a load, and against Linux in `TestStoriesComeOutAsOnLinux` | the same at every step |
| a guest cannot halt a kernel | `grind`: 3.2 million wild calls, half of them during restarts. 300 fuzzers of any call, 3,000 damaged programs, 3,000 wild clones and signal frames, and random code | no halt, and no hang |
| a kernel's `memory` is a limit | `TestHogs`: 29 ways to take 32 MiB | the largest instance had 116 MiB |
| a guest reaches nothing of the host, or of another's memory | wild addresses in translated code; new memory; links in copy-back | pass |
| frames are checked for shape, and repeats are dropped | 8,920 calls with 9 GiB of noise and of spoilt or replayed frames, beside `check` | all kept; no job ran twice |
| a host without the key is refused | 11,468 calls without it, beside `check` | refused; all kept |
| the checker can fail | `-run Planted -planted` | all ten found in the first run |

### Not audited
- **`day` and `build` at full size for more than three minutes,** or with the balancer's moves forced: with a build among the loads, `check` forces none.
- **A real disk or a real loss of power, on one host.** Syncs went to memory, so a missing one would pass here. Only the simulator and real hosts try that.
- **Lies.** An instance, or anybody who can open its socket or has the key, is trusted. Jobs share one user, so one can signal another, open its files or
  use up its kernel's allowances.
- **The exceptions to promise 4** that its limits admit: `check` cannot make a cut whose minority still hears everybody.
- The end of a client that is unheard for two minutes, and `--timeout` behind a cut, were tried once by hand, before the last changes. They did as documented.
- Figures of speed, Slurm, systemd, gdb and the reports are not part of this audit.

**One fix came after this audit, which has not been repeated in full.** The recall of a lent name could overtake its loan, and a listing then waited for ever
(promise 5). `TestFiles` found it with seed 46, which only a host of many cores reaches.

### On real hosts
Five virtual machines with 4 cores each, 2 to 3 ms apart, ran 40 kernels with durability `power`, while they were broken from outside. Four began with an
empty store. `rookery check --state` ran on a sixth that could reach both sides of every cut ([the journal](many-hosts.md#faults) says
how), and beside it one build after another of two Luas and a zlib, whose outputs had to equal those of an undisturbed run on a chip.

Each run had all of these: a host cut off, two at once, and one way in each direction; a host paused; a host that lost power and its unsynced writes;
a host destroyed and replaced by an empty one (in the last two runs, the one that had been given the image); a disk held to 20 operations a second;
a network with 10 ms of delay each way, 10 ms of jitter, 2% lost, 2% reordered and 1% doubled; one clock an hour ahead and another an hour behind; and all hosts losing power at once.

| commit | seed | seconds | calls | withdrawals / uses refused | faults, of them power on all hosts | last change behind a cut | builds, all right | result |
|---|---|---|---|---|---|---|---|---|
| 9d79fd5 | 710501316 | 472 | 609,324 | 2,875 / 25,848 | 12, 2 | 0.72 s | 19 | all kept |
| b9aa312 | 3372884159 | 673 | 971,647 | 5,026 / 43,534 | 16, 3 | 0.93 s | 31 | all kept |
| 65509c9 | 2988482798 | 647 | 681,189 | 2,728 / 23,725 | 16, 3 | 0.28 s | 19 | all kept |

A cut is noted a few tenths of a second after it is in force, so the seventh column errs low by that much. Not tried: faults on more than five hosts,
and durability `crash` with a real reboot.

At 65509c9 the checker also ran on the first host with `--load day,thrice`, through a cut, a one-way cut, two pauses and two losses of power of the others
(seed 3690612090, 371,888 calls). All was kept, and 17 rounds of `day` and one of `thrice` were right. That one took 813 s, long after the five minutes of faults. From a host
the checker cannot see behind a cut, so this run says nothing of promise 4.

## The first audit
With the translator on, `durability = "power"` and the state in memory, on one shared 32-core host (load average 20 to 170). Every kind of fault
came at least 12 times in each long run, and 4 times in each short one. No run of `check` failed, and none was repeated.

| commit | kernels | seed | seconds | calls (1, 6) | objects (1) | withdrawals / uses refused (2) | own moves (3) | last change behind a cut (4) | faults + steps of storms (5) | result |
|---|---|---|---|---|---|---|---|---|---|---|
| 6aec149 | 5 | 881210533 | 609 | 871,269 | 6,291 | 4,092 / 37,199 | 24,764 | none | 143 + 112 | all kept |
| 6aec149 | 16 | 323372967 | 604 | 1,024,786 | 8,076 | 5,003 / 45,718 | 30,499 | 1.32 s | 138 + 108 | all kept |
| 6aec149 | 64 | 428910611 | 608 | 1,492,579 | 11,405 | 5,869 / 53,055 | 36,022 | 1.36 s | 129 + 95 | all kept |
| 747adae | 5 | 294302171 | 611 | 929,165 | 6,794 | 4,592 / 40,222 | 26,731 | none | 141 + 103 | all kept |
| 747adae | 16 | 830525670 | 610 | 1,143,955 | 9,159 | 5,822 / 51,382 | 35,096 | 1.36 s | 136 + 103 | all kept |
| 747adae | 64 | 981029923 | 613 | 1,558,013 | 11,843 | 6,101 / 54,580 | 37,963 | 1.34 s | 135 + 97 | all kept |
| 9494d05 | 16 | 1052525908 | 204 | 340,614 | 2,733 | 1,592 / 14,445 | 10,143 | 1.36 s | 48 + 31 | all kept |
| 9494d05 | 64 | 876371624 | 205 | 455,384 | 3,699 | 1,853 / 16,615 | 11,440 | 1.31 s | 44 + 30 | all kept |
| e1fc2ab | 16 | 2227549246 | 603 | 1,279,608 | 11,921 | 7,565 / 70,706 | 47,195 | 1.31 s | 146 + 98 | all kept |
| 7457089 | 5 | 4162346737 | 186 | 468,319 | 4,618 | 3,450 / 30,325 | 19,186 | none | 45 + 43 | all kept |
| 7457089 | 16 | 2941469133 | 185 | 763,710 | 8,101 | 5,466 / 48,686 | 33,444 | 1.22 s | 42 + 37 | all kept |

`TestChaos` passed seeds 1 to 10,000 at 747adae, and 10,001 to 20,000 at 9494d05.

After 6aec149 the kernel changed in d42fedf (balancing) and 963c96e (the clock), which 747adae has. The replicas then changed in e1fc2ab (a witness's
own roll call), which 9494d05 has, and which does nothing on seven kernels or fewer. Any later change to either needs the audit again.

Not audited then: more than 256 kernels, or a run of an hour. The runs on several hosts are in [many-hosts.md](many-hosts.md).
They found two ways in which a client that was cut off lost promise 5, which 8a91be2 and e470a32 mend. Those change only paths between hosts.
The last change to the kernel, da2874a, is to when threads are gathered. 7457089 has all of these.

## Before that
Commit 5d344ac, with the translator on and `durability = "power"`, on one 32-core host that was shared with other work (load average 170 to
500). The four ran side by side; the largest had its state in memory, and the others on disk. Every kind of fault came at least 11 times in
each of the first three, and 4 times in the last.

| kernels | seed | seconds | calls (1, 6) | objects (1) | withdrawals / uses refused (2) | own moves (3) | last change behind a cut (4) | faults + steps of storms (5) | result |
|---|---|---|---|---|---|---|---|---|---|
| 5 | 17284655 | 608 | 361,832 | 1,900 | 1,143 / 10,178 | 6,620 | none | 132 + 102 | all kept |
| 16 | 1606410563 | 612 | 476,497 | 3,554 | 1,892 / 17,485 | 11,550 | 1.26 s | 138 + 88 | all kept |
| 64 | 1298766564 | 618 | 744,032 | 5,247 | 1,976 / 17,694 | 11,850 | 1.30 s | 115 + 95 | all kept |
| 256 | 4276454222 | 504 | 391,710 | 2,498 | 699 / 6,518 | 4,477 | 1.18 s | 48 + 36 | all kept |

# The third audit
It began with a reading of the whole tree, each part by somebody who had not written it, and with thousands of new seeds for every seeded test. Code that had just passed
an audit from outside still had the bugs below. Reading found more of them than anything else did, and most need two or three things to go wrong at once.

### A minority that still heard the others did not stop (promise 4)
It took the roll calls that their messages relayed for its own. We had known that from reading, and had narrowed the promise; it is [mended now](noticing-failure.md#hearing-is-not-being-heard),
and the promise is as it was. *How it got past:* `rookery fault mute` silences each instance, even to the rest of its minority, and the simulator's
tests of the promise cut both ways. The test is `TestMinorityThatStillHearsStops`.

### A job was given a file's old bytes (a wrong answer)
A folder that is taken in again is read only where a file's `stat` has changed. But of the stores to a mapped page only the first moves the
file's times, and on tmpfs none does once the page has been read. So a job that started while a linker on the host was writing its output
left the half-written file remembered, and every later job got that. Now a file is not remembered if it is open for writing, or on tmpfs. Linux
does not tell the first of another user's file, or over NFS. It was found by reading; `TestTakeInSeesEveryWrite` wrote only with `write`.
The tests are `TestTakeInSeesStoresToAMapping` and `TestTakeInSeesStoresOnTmpfs`.

### An error in reading stdin passed for its end (a wrong answer)
The job worked on a part of its input, and ended with status 0. Now the command says so and ends with 125, after copying back. Every test's
stdin had been a pipe or a terminal that could be read. The test is `TestInputThatCannotBeRead`.

### Flags that were ignored without a word
`bench --chip FILE` measured `"crash"` even if the file said `"power"`. `up` resumed a chip although the file asked for another durability or latency,
or a flag for another `--least-moves`, and `check --state` ignored all four flags of a chip. The tests had given durability only as a flag.
They are now `TestBenchMeasuresTheDurabilityThatWasAskedFor` and `TestUpRefusesAnotherChip`.

### A directory's time of zero was not copied back
Zero stood for "leave it alone", and reproducible archives use just that time. No test had. The test is `TestADirectoryKeepsATimeOfZero`.

### A move could get its process killed (promise 3)
A destination only asked whether it was full, and its reservation counted only as load. So a process of 3 MiB was sent to a kernel with 2 MiB free, which then
killed it. Two processes could be promised the same room, and so could an invitation and a file. Now a search names its bytes, and they are not spare until
the process has come (`sched/room.go`). One that has outgrown its room stays. It was found by reading. The one story of a refusal had a destination that was already
full, and processes of a few pages. The tests are the stories `too_large_for_the_room`, `two_want_the_same_room` and `growth_after_the_reservation`, and
`TestAnInvitationKeepsItsRoomUntilItLapses`. Page faults cannot be refused, so they can still take the room, and so can anything once a hand-off is a second late.

### A munmap could wait for ever (an offer, a release and a hand-over)
A kernel that asks to write a page can promise to keep its copy, and is then sent no bytes. A recall voids that promise, by waking the requests on the page's line.
But a request that waits for an offer to be withdrawn is on no such line. If its kernel then got another copy and released it, it ignored the grant, and the next
hand-over never ended. Such a request now drops its promise. It was found by reading, and needs three threads on one kernel and two changes in a row at the home;
`TestEverythingAtOnce` has six threads in all, and had not met it. The test is `TestPromiseToKeepDoesNotOutlastARecall`.

### Reads and writes judged the buffer before the file (another errno than Linux's)
That was known (see above). Now ESPIPE, EBADF, EISDIR and the end of a file come first (`caps.Refuse`). The guest tests take their answers from qemu-user, which also looks at the
buffer first; `the_file_is_judged_before_the_buffer` was checked on x86-64 Linux instead. A bad buffer still gives EFAULT at once on an empty pipe, where Linux would wait.

### An idle kernel was not handed back, again
No answer was wrong, but the chip never became whole. The stand-in told the kernel's own seat to stand, and a cut lost its requests for votes. That seat was then a
term ahead, and ignored every later urging. Any append would have shown the stand-in the later term, but an idle kernel makes none. A hand-back that fails now sends
a heartbeat. `TestIdleKernelIsHandedBackAfterALostElection` fails without that.

*How it got past.* `TestChaos` keeps its load going until the faults end, so a kernel is seldom idle through a fault and after it: 148,000 seeds had passed.
It showed when short guest cases were simulated under faults, and the chip was then asked to be whole. `TestIdleChipHeals` is `TestChaos` with no load.
It failed in 13 of 9,000 seeds before the fix, and in none of 96,000 after it.

### Many seeds for every seeded test
Most seeded tests could not be told where to begin, and so had only ever seen their first few hundred seeds. All now take `-after`, `-seeds` and `-seed`
([internal/seeds](../internal/harness/seeds/seeds.go)). New seeds showed three checks to be wrong themselves:

| check | how often | what was wrong |
|---|---|---|
| `TestEverythingAtOnce` | 2 of 96,000 seeds | a truncate rightly emptied a forked child's copy of a page, which the model followed only while the parent still mapped it |
| `a_wait_for_a_lock_leaves_none_behind_a_revoke` | 6 of 960 | it gave a child 20 ms to close its copy of the lock's holder. It now waits for that, and passed 3,000 seeds |
| `vm.Audit` | at once, with `grind` in the simulator | a hole that is being made may have joined an older one, and only the first page was looked at |

### One kill could stop a kernel for good (a hang)
A backup that was copying a checkpoint ignored any offer of an earlier one in the same chain, taking it for a stale frame. But an heir may have only an
earlier one. If the backup was too far behind for entries alone, and the dead leader's seat was the third, nothing could commit: so no new chain was begun,
the restarted seat could not join, and no recovery started, since the group had a leader and a live quorum. Now an offer from another term starts the copy
afresh. It was found by reading. It takes one backup that is far behind and another that lacks the last checkpoint, at the moment of the kill; in
`TestChaos` checkpoints are small and arrive at once. The test is `TestBackupTakesAnEarlierCheckpointFromAnHeir`. The new seeded test
`TestLaggingBackups` looks for more of the kind. Without the fix it fails on seeds 2, 42 and 50.

### A kernel that was slow to be heard stood still (a hang)
The change that stops a minority which still hears (353de31) no longer believed hearsay without answers, but still let it end a run of late answers. So an
instance whose frames took 1.5 s to leave, and which heard the others well, got neither lease nor grace for as long as they talked to it: 0 ticks in ten seconds,
against 9.9 billion before that change and now. Only hearsay that is believed now ends a run. It was found in reviewing that change. Every delay in
the tests had been the same both ways. The test is `TestSlowSenderThatHearsWellCarriesOn`.

### An instance's folder was never synced into its parent (promise 1, under `"power"`)
Logs and their folder were synced, but not `instances/`, which names the folder, nor the state folder after `instances/` was made. POSIX lets a loss of
power take both. We have not seen that happen: it was found by reading, and the simulated disk is one folder with nothing above it. The first sync of a
folder now covers both. `TestSyncCoversTheFoldersThatWereMade` sees only that the calls are made.

### The recall of a lent name overtook its loan (a hang)
The create that was lent a name could also make its directory hot, which recalls all loans. The recall left at once and the loan at the end of the
step, so the borrower ignored it, and a listing waited for ever (66d915d). The test of loans never had a directory get hot by itself, and `TestFiles` met
it only at seed 46, which a host with few cores never tried. `TestTheLoanThatMakesADirectoryHotComesBack` needs no seed. `TestEveryNameCallAtOnce` was
written because of it, tries the same 1,000 seeds on any host, and found the next four ([lent-names.md](lent-names.md)).

### A directory that was still there lost its inode (a wrong answer, and its mode and times were lost)
The shards of a spread directory each tell how many subdirectories they have gained. One that was counted at one shard may be removed at another, and if
that shard was heard first, the link count passed through zero, which means removed. The inode was freed and `stat` failed with `ESTALE`, or the count stayed wrong.
It takes two such removals and a late answer. `TestChaosLeavesATree` checks link counts, but its 300 seeds had not met that. The test is `TestASpreadDirectoryCountsItsLinks`.

### A listing showed a name that had been seen to move (a wrong answer)
A rename keeps the old name claimed until the new one is made, and a lookup waits for that, but a listing did not. So a process could find the file under
its new name and then list the old one, or find a directory removed and then list it. Listings had been checked only at rest, or for names that were there
throughout. The test is `TestANameThatWasSeenToMoveIsNotListed`.

### A rename and an rmdir gave way to each other for ever
Each tried again within 1.1 ms, so where time moved in longer steps than that they always met again. The wait now grows. This was seen only in a test,
whose kernels all drew the same random numbers; that was corrected, and `TestCallsThatGiveWayToEachOtherEnd` fails without the fix even so. The earlier tests moved time
at random between messages, which parts the two.

### Calls that were under way when their job ended (a hang, and a leak)
The first change to a file of the base claims its name. If the job's end freed the inode meanwhile, the claim was never given up, and a lookup of that name
never returned. A rename could also put a file in a shard that had just been emptied, where it was never freed. Every test had ended its job at rest.
The tests are `TestAJobEndsWhileAFileOfItsBaseIsFirstChanged` and `TestAJobEndsDuringAnExchange`.

### Another error than Linux's, where two apply (wrong answers)
`link` said `EPERM`, `EXDEV` or `EMLINK` for a name that was taken, unless its kernel happened to hold a grant of it. `rename` put `EINVAL`, `ENOTDIR` and `ENAMETOOLONG` too
early. A kernel that was full refused `O_CREAT` even of a file that was there, and a file of `O_TMPFILE` could be linked again after its last name had gone.
The guest's tests tried one reason at a time. `TestRefusalsAreThoseOfLinux` makes 6,615 calls on the host and on a chip, of which 566 differed;
`TestATakenNameComesBeforeOtherRefusals` and `TestAnUnnamedFileCanBeGivenOnlyItsFirstName` have the rest.

### A process group outlived its members
A parent that ends lists its children in its group. One that had just ended, with the news still on its way, stayed listed. So the group's record and its number
were kept until somebody signalled it, and `setpgid` could join it. The parent's word to its orphans now takes such a child off the list.

*How it got past.* Only `TestInvariants` looked for records of processes that were left, and it did not meet this. It showed in about one of 5,000 simulated runs of
guest cases, when all of them were asked to leave nothing. `TestNoGroupOutlivesItsMembers` fails without the fix.

### A rotten checkpoint that a quorum needs
A reader suspected two stalls, and `internal/sim/damage_test.go` shows both. Neither loses data.

One bad disk could stop a kernel for good. The leader's checkpoint has rotted, one backup is so far behind that it needs it, and the other restarts. The leader
wanted a new checkpoint, which takes a commit; a commit took the first backup, or the admission of the second, which is a commit too. Recovery stayed out, since
the leader and one backup looked like a quorum. Now a leader that has no possible quorum, and finds by its own checksum that the file is bad, gives up its log as a restart
would have, and recovery takes the good copy (`replaceDamaged`). `TestRottenCheckpointThatAQuorumNeeds` fails without that.

*How it got past.* It needs three faults at once on the three seats of one kernel, and that the leader is not restarted afterwards, since a restart checks the file. No seed of `TestChaos` had shown it.

The other is left as it is. A last record that is partly zeros counts as corrupt, so a loss of power that leaves most of a kernel's disks so makes the chip refuse to
recover it. Calling it torn would also pass two disks on which a confirmed record was damaged. To tell them apart a log would have to say, in a second write, how
far it had been synced. The simulated loss of power only ever cuts files short, which is why no test had met it.

## From outside, by a third reader
Somebody else who had written none of the system took the documents and every `--help`, and went for what [promises.md](../docs/promises.md) did not
claim to check. These runs came before the last changes, on 22 cores at load averages of 25 to 110.

| added | what it asks |
|---|---|
| `check`: the folder round | files that live for three calls, raced against `getdents`, `stat`, `link` and `rename`. A coverage build showed that it meets loans, their return and their recall. The old round made symbolic links |
| `check`: the cover round | promise 2 for a mapping that `MAP_FIXED` replaces |
| `check`: `long-cut` | a cut of 12 s, so that moves are refused. A refusal must have taken the 8 s |
| `guest/tests/whole.c` | reads and writes of up to 256 KiB, whose pages and buffers are on other kernels, happen at one moment |
| `TestCopyBackUnderFaults` | faults during the copy itself, and SIGKILL for its client |
| `TestTimeoutBehindACut`, `TestUnheardClientLosesItsJob` | `--timeout` and the two minutes. A client that is stopped for 110 s keeps its job |
| `TestIntruderAsGDB`, `TestIntruderOnTheWeb` | noise, and requests with numbers at the edges |
| `TestLiar` | overheard frames with one number changed |

### One number in a frame crashed its receiver
A Raft message's sender and its kind both index tables, and neither was checked. All of the first four runs of `TestLiar` crashed an instance by the
first, and with that mended the second showed. Such a message is now dropped (`couldBeFrom`). Sixteen runs then had no error of Go's runtime. A false
count or index is still believed: a kernel then halts with "history is lost", or Raft panics. *How it got past:* the intruder changed only a frame's length,
which the decoder catches, and the fuzzer stops at the decoder.

### A job that timed out behind a cut outlived what its client had said
The client said that the job would be killed when the chip answered. A minute after the heal it still ran. Word of a closed socket is sent once, and the
cut had lost it, so the job waits out the two minutes. The documents allow that, so only the client's words were changed. *How it got past:* the tests of
`--timeout` behind a fault had jobs that never began.

### Not bugs, or not fixed
- **`link` is two steps.** The first model took it for one, and objected twice in ten seconds. Linux too finds the file and then names it. Here the
  second step can also succeed when the file's last name has gone in between, where Linux says ENOENT.
- **A client that is killed while it copies back** leaves a folder `.rookery-incoming-*`. Later jobs do not see it, and nothing removes it. No document said so.

### The three changes that had been called looser
| change | as strict as before? | what was done |
|---|---|---|
| 77d2ce2: loads ask again after EAGAIN | No. They took any refusal, for ever, and with no fault | A refusal must have taken 8 s, 23 in a row fail, and a run without faults takes none. To take none under faults, as before, would go against promise 3. The agents, which always took any, now have the first rule too |
| a6aede8: `-symptom` | No. Any number of other failures could come first | The flag is gone. One bug needed it, and showed at the sixth seed: the chip's own guards halt the heir first. They are now switched off with that bug, and seeds 1 and 2 both show it |
| 978569e: `check/disk.go` became `rig/disk.go` | Yes. One name is exported, and a constant written out | It had always counted zeros over zeros as damage, and no longer does |

Three tests that were themselves wrong were changed by another, and read here: 6cd8884, 070d8eb with bfe966d, and 3596e92. Each is as strict on its usual seeds,
but for the answer that it had wrongly refused.

### Signals that meet an exec, or a thread that is away
A reading of the signal code against Linux's found six wrong answers. Each has a guest case that passes on Linux, and failed or hung here.

| case | what was wrong | now |
|---|---|---|
| `stop_during_exec_is_kept` | an exec that waited, for its file or for a close elsewhere, dropped a SIGSTOP, even one that the parent had been told of | exec keeps that part of the mood. It no longer drops the signal for a parent's death either, which has no case |
| `raised_kill_and_stop_act_before_raise_returns` | away from its home, a thread ran on after `raise(SIGKILL)` or `raise(SIGSTOP)`, until the home's word came | the call waits for the home |
| `ignored_signal_does_not_cut_a_write_short` | with the first thread away, the home queued an ignored signal such as SIGCHLD, and a blocked write returned a part of its bytes | such a signal interrupts nothing |
| `continue_cancels_a_stop_that_is_under_way` | a SIGCONT between the taking of SIGTSTP elsewhere and the stop left the process stopped for good | a stop says how many SIGCONTs it had seen |
| `first_thread_is_preferred_after_a_journey` | a signal for the process went to the thread that had been on the kernel longest, and Python wakes only if the first thread takes it | the first thread is asked first, on its own kernel |
| `group_lasts_until_its_leader_is_waited_for` | `killpg` gave ESRCH, and `setpgid` EPERM, once the leader was a zombie | the leader stays a root until it is reaped |

A read of no bytes from a directory also gave 0, and now gives EISDIR.

*How they got past.* The cases for signals put sender and receiver on different kernels, but a small process with one thread takes its home with it, so the receiver was
nearly always at home, where each of these is one step. No case signalled a process in the middle of its exec, or a group between its end and the wait.

Still not as on Linux: a thread on another kernel may take a handled signal before the first thread does, and one that loses that race may have a long write
cut short; a group of which only zombies other than the leader are left is gone; and a parent may hear of a stop just before the threads on other kernels
have stopped. Each needs a change to what kernels tell each other, and was left until [before the fourth audit](#before-the-fourth-audit).

### Three more that reading found
Each case passes on Linux, and failed or hung here.

| case | what was wrong | now |
|---|---|---|
| `accept_with_no_descriptor_leaves_the_connection` | `accept` took the connection and then found no descriptor, so EMFILE lost it | it first asks the table for room, which costs a thread away from its home one more round trip. It reserves nothing, so another thread that fills the table meanwhile can still lose a connection |
| `partly_done_write_gets_sigpipe` | a write that had moved some bytes when its last reader left returned their number without SIGPIPE | the answer says that the pipe broke |
| `fatal_signal_ends_a_parent_held_in_vfork` | only SIGKILL ended the wait for the child | so does any signal that would kill without a core dump |

*How they got past.* No case called `accept` with a full table. `pipe_with_no_reader` writes in a loop, so the next write got the signal. And every child of `vfork` had soon
ended or called exec.

### What other people's builds found
Fourteen source packages were built on a chip, and most ran their own tests ([docs/compatibility.md](../docs/compatibility.md)). No output was wrong. Four answers were:

| what was wrong | found by | test |
|---|---|---|
| `lseek` on `/dev/zero` and its like kept a position, and refused one before the start. So `tail -c 4096 /dev/zero` never ended | coreutils' tests | `any_seek_of_a_device_gives_zero` |
| `PR_SET_DUMPABLE` was refused, so `timeout` added a warning whenever its child died of a signal | coreutils' tests | `core_dumps_are_off_until_exec` |
| `/proc/loadavg` did not count its reader as running, so `make -l` started one job too many | GNU make's tests | `reader_counts_as_running` |
| with `2>&1`, a job's stdout and stderr reached the log out of order | a `diff` of two logs of bash's tests | `TestStreamsAndStatus` |

*How they got past.* stress-ng had shown the first, and we took it for a whim of that stressor. The second was a listed gap that no program had been seen to need. The case for
`/proc/loadavg` looked only for a slash. And each test of the streams checked them one at a time.

### Setting a lock made garbage faster than it was collected
`TestHogs/locks` failed in the audit of 278a746: an instance reached 193 MiB for a kernel of 32 MiB, where the test stops it. The host was overloaded, by `day` and `build` at full
size. A file has at most 4,096 locks, but each call copied them all, and a collector that gets little of a core falls far behind. Twelve runs at a load average of 135 then took
67 to 158 MiB, and with the table changed in place 22 to 31 (603ee59). `TestSettingALockMakesNoGarbage` has it.

*How it got past.* Nothing leaks, and on a calmer host it stayed under the bound. Nobody had looked at how near each hog came to it from run to run.

### An idle kernel stayed at its stand-in once more (fixed in 4d04351)
At 603ee59, `go test ./internal/sim -run Lagging -seed 3006800010` fails: one of 1,920 new seeds. Every instance is up and every job answered, but instance 1 keeps kernel 0.
Its own seat had caught up when an old refusal of an append arrived, and made it unsteady. The earlier fix asks such a seat again, from the leader's chores. But this refusal's hint lay
before the start of the log, so `onAnswer` (`replica/backups.go`) offered a checkpoint instead of scheduling the chores, and the offer was empty, since the seat had it.
Now every refusal schedules them. `TestIdleKernelIsHandedBackAfterALateRefusal` is that seed, so a change to the schedule can blunt it. The fix came too late for another whole audit.

*How it got past.* The refusal must be delayed past a whole catching up from a checkpoint, and the kernel then be idle. `TestIdleKernelIsHandedBackAfterAnEcho` repeats frames of a restart with a short log.

# Before the fourth audit

**`check` passed in silence when its very first job failed.** It took a history with no calls for a run without a verdict, and exited with 0 though it had
found a violation. We met it with a store that had no `tmp` folder. `TestViolationBeforeAnyCallFailsTheCheck`. *How it got past.* Every planted bug needs calls to show.
No audited run is in doubt: each printed its calls.

### A job was given a file's old bytes, where a lease tells nothing (a wrong answer)
The third audit's fix forgot a file that had a writer, but remembered one of which Linux would not say: another user's, or one on NFS or CIFS. Trying other file systems
showed one more: overlayfs, which containers use, grants a lease on a file that is mapped for writing once its descriptor is closed. Now a file is remembered only if a lease
was granted, on a file system that is known to keep times, and on overlayfs its pages are written back first. `TestTakeInSeesStoresOfAnotherUser` and
`TestTakeInSeesStoresOnOtherFileSystems` have it; both need root. No test mounts NFS: ramfs stands for all that are not on the list.

*How it got past.* The first was known, and written down as a limit. Every test ran as root, on ext4 or tmpfs.

### `accept` lost a connection if the table filled while it waited
It looked for room before it waited, and closed the connection if that room had gone. Now it puts the connection back at the head of the listener's queue, and fails with `EMFILE`.
Linux sets a descriptor aside instead, which would need a third state of a slot in `dup2`, `fork`, `close_range` and a table's move. A descriptor beyond the limit would have been simpler
still, but programs size their arrays by the limit. The test is `accept_keeps_the_connection_if_the_table_fills_meanwhile`.

*How it got past.* It was known, and written down as a limit. The earlier test filled the table before the call.

### An empty pipe judged the buffer before it had a byte (another errno than Linux's)
Now such a read waits, or gives `EAGAIN`, or 0 at the end, and takes nothing. When a byte comes it looks at the buffer again, which another thread may have mapped.
The tests are `pipe_read_finds_a_bad_buffer_only_when_it_has_a_byte` and `pipe_read_uses_a_buffer_that_was_mended_while_it_waited`. Sockets and terminals still say `EFAULT` at once.

*How it got past.* It was known, and written down as a limit.

### Not fixed: `link` against the last `unlink`
Read again, and left. `addLinks` refuses a count of zero as Linux does, and the new link is counted before its name is made, so the file is never freed and nothing is lost. The two results are
those of "link, then unlink". What differs is that a third call can find neither name in between, which Linux's lock on the inode rules out. To rule it out here, `link` would have to hold
both names as `rename` does, with its rules for giving way. That was too large a change to make just before an audit. It was made later: see [links.md](links.md).

### Three known wrong answers about signals and groups
**A signal went to the wrong thread, and cut another's write short.** Each kernel woke one thread for a process's signal, and the first to ask the home had it.
Now any thread but the first asks by way of the first, which keeps what it does not block and has the home offer it again if it later does (`proc/offer.go`).
A write, send, `sendfile` or `MSG_WAITALL` that was interrupted asks for the signal before it returns, and goes on if it gets none. We did not have the home choose the thread:
it would need a message for every change of a mask. `first_thread_is_preferred_to_one_at_the_home` and the two cases `signal_that_another_thread_takes_...` failed on 8 kernels.

**A parent heard of a stop while a thread elsewhere still ran.** The news now waits until each member has answered a request that travels behind the stop.
`no_thread_runs_once_the_parent_has_heard_of_a_stop` passed on a real chip without that, and failed in 1 of 32 seeds of `TestSignalsThatRace`.
It does not wait for calls that are under way, as on one kernel it never did.

**A group of zombies was gone.** Any root, and not only the leader, now leaves its group when it is reaped, and a parent that leaves a group lists its zombies there.
`group_lasts_until_its_last_member_is_waited_for` and `group_lasts_for_a_zombie_whose_parent_has_left_it` failed on 1 kernel and on 8. A zombie is now also recorded in the
step that drops its process: reading showed that a `kill` between the two could find neither, which has no test.

*How these three got past.* They did not: they were known, and listed as differences from Linux. The earlier cases kept the first thread beside the other takers, and waited only for a leader.

# The fourth audit
The fix of 4d04351 and those above came after the audit of 603ee59, so the audit was made again whole, at 8f01c16, by somebody who had written none of the system.
[promises.md](d59d5dab/audits.md#the-last-audit) has the counts. No run failed. It had 30 cores for an hour, where the last had a machine for each run. So the runs are shorter, and
saw fewer calls and faults, on a host whose load average reached 465.

### The checker took any ENOENT from `link` (a gap in the checker; closed in af0d6d1)
Such a call was left out of its folder's order, so a `link` that missed a file that was there would have passed. Now the name must have been missing, or the file that it found must have
lost its last name before the call returned. Two doctored histories show it, and no chip has broken the rule. *How it got past.* When `link` was split into its two steps, a failure could belong
to either, and was given to neither. No doctored history had a link that failed.

### Not bugs, or not looked into
- **One slow disk stalled a client of another host for 12.2 s,** where the last audit saw 1.8 s. The hosts had 2 cores and not 4, and were about 90% busy. Nothing promises a bound. We do not know the cause.
- **One round of `thrice` outlasts all the faults of a run,** in both runs here as in the last audit's. So each run checks one round, and not many.

### Were the tests loosened?
Every changed or deleted line of the tests, the guests, the simulator and the checker was read, in d572bc7 and from there to 8f01c16.

| change | as strict as before? |
|---|---|
| d572bc7: the heir's planted bug is also tried with the chip's guards on; a call follows the refused move | Stricter: it only adds. The new case counts a guard's halt as caught, and the old one still wants the shadow's report |
| 1c67633: `check` fails on a violation that came before any call | Stricter |
| 8f01c16: `TestIdleChipHeals` and `TestLaggingBackups` share their loop | Yes: the same seeds, and any error fails |
| c981341: the translator's tests remove their cache with retries | Yes. Only the clean-up changed |
| 0a57b06: the test of stores to a mapping shares its body with two new ones | Yes |
| 11bf465: `TestManyHugeProgramsDoNotTakeEachOthersWindows` wants some turns to have a window, where it wanted half, and skips if none has one at first | No. It is a test of speed and no fault test, and was new in 3c9c115. It still wants no refilling, and right answers. Left |

**af0d6d1, this audit's own change, did loosen the checker,** and one reader who knows the system missed it. A fresh one, after the audit, tried histories on both rules. The model answered EINVAL
for "not its place in the order", so a `link` that really failed with EINVAL onto a free name passed. And two links of one client could swap what they had found, if one ended in the nanosecond that the other began.
Now the model's answer is one that no call gives, and a link uses only its own find. Of 43,980 random doctored histories the rule of 603ee59 refused 23,078, of which af0d6d1 accepted 2,764 and the mended
rule none. It refused none of as many legal ones. Only the first hole has a doctored story in the tests.

### No out-of-band data, and a few more orders of errors (wrong answers)
`MSG_OOB` was refused on TCP and unix streams. It now works, with `SIOCATMARK`, `SO_OOBINLINE`, `POLLPRI` and `SIGURG` (`socket/urgent.go`). 1,200 random stories of nine sends and
receives gave the same on a chip as on Linux, but for one thing in which we do not follow it: once a read of a unix socket has passed over an urgent byte, Linux's `FIONREAD` stays one too high.
The tests are `tcp_has_urgent_data` and `unix_streams_have_urgent_data`.

Of 7,038 calls of `link` and `pread` with bad arguments, 553 differed, and now none does. A second path that could not be read was refused before the first was walked,
a new name in `/proc` gave `EROFS`, and `pread` missed an impossible address with no length, and an offset that overflows with a bad buffer. The test is `the_file_is_judged_before_the_buffer`.
