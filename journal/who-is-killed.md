# Who is killed, while hosts change

The steps say what is built of this design. It came from reading the code of c3ad71be and the reports below, and from [a model](../spec/promises/model.go). No option that lost has been timed.

## The problem
Models that tested c3ad71be found sixteen ways in which a guest dies, or waits for good, for memory or disk that it had a right to. Nine need no fault.
Earlier rounds had more of the kind, and one fix led to the next: [p1](bugs/p1-lost-host-kills-guests.md), then [n3](bugs/n3-debt-outlives-the-fault.md), then [aa2](bugs/aa2-small-job-kills-a-guest-after-a-host-leaves.md);
[K63](bugs/K63-guest-is-killed-for-anothers-files.md), then [aw1](bugs/aw1-guest-is-still-killed-for-anothers-files.md), [bc5](bugs/bc5-guest-is-killed-as-room-comes-back.md), [bi2](bugs/bi2-moved-chip-never-kills-a-hog.md) and [bu1](bugs/bu1-guest-is-killed-as-its-log-gets-long.md).

They have one shape. **The code killed when room was short, unless it found an excuse.** `borrower.conclude` tried four: `withoutMargins`, strangers over a sixteenth, an `assurance`, and `Excused`. The saver has `wronged`, `excused` and `reprieved`.
Each excuse is a guess at what would have been with no fault, made from what some kernel held at some moment. Where the guess is wrong, the default is a kill.

Beneath that, one figure, the pool, answers two questions: how much a guest *may* have, and how much the host beneath it *has*. A fault changes only the second. And the queue's reservations are a third figure, of which the killer has never heard.

## The rule
**A process is killed only for what its job takes beyond its promise. No fault and no change of hosts makes a promise smaller. What is promised and does not fit goes to the disk, or waits.**

So a kill needs a proof, and the default is to wait.

**A. What is promised.**

| to | the promise | it counts |
|---|---|---|
| a job with `--memory`, once it has started | its limit, or the pool's size if that is less, wherever its processes run | in the pool of its anchor, for what it holds there. What it holds beyond its limit counts as with no limit |
| the other jobs | together, each pool of the hosts under which they began, or of any later hosts. Files, and jobs with limits, may take all but an eighth of that | in the pool of the kernel that has the page |

Jobs that began under one version of the hosts are a *cohort*. A job's `Quota` carries that version, so forks, threads and moves keep it. Only its own cohort counts against a job.
A job is *beyond its promise* in a pool if, for every version since its own, its cohort holds more there than all the pools of that version that had one of those kernels. So is a job with a process that holds more on one kernel than the largest of them.
Cohorts between which nothing changed for those kernels count as one. This is a function of bytes in use and of the list of versions. It has no margin, no allowance and no memory of what anybody held.
With no change of hosts there is one cohort and one version, and it is today's test. The victim is the largest process of the largest job that is beyond its promise.

Files go into debt only within the sum of the living cohorts' promises, or within an eighth of the pool.

**B. A fault changes no pool.** Pools follow the members, and not where kernels run. A kernel on a stand-in goes on borrowing from its own pool.

**C. What does not fit.** A kernel whose pool is dry, and that finds nobody beyond a promise, takes what it needs as a debt. The host puts the excess in its file of pages, as it does today.
A host with no disk for that tells its kernels so in each window, as it tells them of a short disk. Threads that would grow then wait, and all others run, so they can end and free memory.
It says that only while its machines hold over three quarters of its memory, which takes a stand-in or a debt. Otherwise its pool fits it, and a hog must get as far as its kill.

**D. A wait is for something outside the chip.** That is a host, a disk, or the end of a job that is within its promise, and `status` names it. Whatever the chip can do itself, it does:
a kernel goes home if it or its stand-in's guests wait, though its home is slow or it cannot be saved. A job that others wait for keeps only what it uses.

**E. The disk.** A seat writes nothing that it has not claimed on its own disk, and that includes its log and the rewriting of it. One that cannot claim takes no entries, and says so.
A process may run unsaved until its kernel's log is about to fill the leader's disk or those of most seats, or is what tips the kernels that are at home on its host over the memory.
Room that other programs have taken, and memory that strangers and heirs hold, can only make mail wait.

This was first drawn with a fixed part of the disk and of the memory for each kernel's log. That fails both ways. A guest that lived on a host's slack would be killed as soon as a fault took the slack.
And where guests' files have filled the disk, a log within its part would wait for ever. So the checkpoints that a disk inherits count as another program's files ([ke2](bugs/ke2-inherited-seats-get-guests-killed.md)). What is left is that inherited logs and claims do count against its own guests.

## Where the code corrected the design
| first drawn | built | why |
|---|---|---|
| A cohort is judged in each old pool, whose kernels are all asked, and moves are checked against those | It is judged in the present pool, against the sum of the old ones | A kill would have waited for other hosts, and each move within a pool would have needed a count of every page. The sum is what a cohort can truly bring. It is too kind to an old hog on a new host, so one process is also held to the largest old pool |
| One cohort for each version | Versions that differ only elsewhere count as one | Any change would have given every host a second pool, which is n3 |
| Small jobs always have their eighth | It lapses once what no process holds passes all that the pool has ever promised | Small processes filled shared memory that only another kernel's process kept, without end. With commands that they shared, 49 lived where 13 fit. Those are now divided among their holders |
| The first parked job gets its limit when all others are dormant | Only when they are idle | A job that computes is dormant after five minutes. Two long builds that do not fit would have shared the disk |
| The brake is told in the next window | Its onset calls for one | A page costs a guest few ticks, so one window took a host of 512 MiB to 589. It now stops at 478 to 486, in 12 runs |
| `leader.standStill` goes | It stays, and the brake is for the kernels that are at home | It also offers the kernel to hosts that have room |
| The queue's cores follow the stand-ins | They follow the members | It was all that was left of `Away`, and only a matter of speed during a fault |
| Old versions go when no job has them | All are kept | That needs a census of the chip. A version is two numbers for each kernel, in each checkpoint, and only a change of hosts makes one |

## Options that lose
| option | why |
|---|---|
| One more excuse for each bug | That was the last round. qa2, qa3 and qa8 are holes in the excuses of p1 and aa2 |
| Assure a process of its peak, and move that with its pages | It ends qa2 and qa3. But a job that is still growing has no peak yet (qa4), and each page that moves would carry a record. It is the model's `OnlyWhatWasHeld`, at its best |
| Never kill while anything is amiss | After a removal something is amiss for good, and one hog then stops its host |
| Pools that never change | An added host brings no memory, and a chip that has shrunk for good admits new work as if it had not |
| One pool for the chip | A process cannot use another host's memory, so it would be promised what no host has. And no kill could be made while any kernel is silent |
| Keep room on every host for a loss | A third of three hosts is idle, and two losses still need this rule |
| Place kernels by their memory | It helps speed, and may come later. But jobs grow after the move |
| Count old jobs against new ones | A job of 1 MiB dies on an heir, which is aa2. It is `OldJobsCount` |
| Grant reservations only seven eighths of a pool | It ends nb5 alone, and two jobs that fit would run one at a time |
| Have a long call stop between its pieces | It is needed to bound the debt (step 5), but `MAP_POPULATE` and the next such call would each be a kill again |
| Judge by the host's free memory | A late reading, which a replay would have to log, and which does not say who is to blame |

**B undoes a decision.** [one-memory.md](one-memory.md#pools-that-follow-the-kernels) made pools follow stand-ins, because Linux had killed a keeper. There was no file of pages then, and no stand-in stood still.
Both exist now, and already guard a kernel whose instance alone has died, which keeps its pool. So C must land before B.

## What it costs
- A host can hold one pool for each cohort that is alive, and one for its part of a lost host's. The rest is on the disk, and slow. Each cohort is bounded, so no hog grows without end.
- With no such disk, jobs that together were promised more than is left can all wait, until there is a disk or a host, or somebody ends one. Today one of them is killed. That is the price of "no guest dies of a fault".
- Two jobs with limits whose workers are pinned to each other's diskless hosts can wait for each other, with no fault. The balancer avoids that (step 5), but a job that starts on a host after the other's workers have come is not held back for them.
- A small job with no limit can now be the victim beside a large one that has a limit, once such jobs have used their eighth.
- Each kernel keeps the pools of every version.
- A hog gets the whole pool and up to a margin on each kernel, where it got seven eighths.
- A kernel in debt gets a margin at a time, each for three passes through its pool, in which all drop their copies. A refusal takes three passes too, where it took two.

Measured once each, on five cores of a busy machine, with 4 kernels, `--host-memory 512m` and no disk for pages:

| | before | after |
|---|--:|--:|
| a hog is killed at, of 300 MiB | 271 | 309 |
| the host's peak then, in MiB | 350 | 403 |
| a process of 294 MiB | is killed | lives |

On 8 kernels, 24 small compiles took 1.1 to 1.7 s beside a job with a limit that held 50 to 92% of the pool, and 1.3 and 3.4 s beside one that held 99%. The build was not timed: only a kernel that is short does more.

## Which part ends which bug
| bug | what happens | part | step |
|---|---|---|--:|
| qa1 | Stale pools outlast a pause of the first host | B: a pause tells nothing. What is told is repeated | 0, 6 |
| qa2 | A guest dies for taking again what it had before a removal | A: its cohort still fits the old pool | 3 |
| qa3 | A guest dies as it moves within an heir | A: the promise is the job's, not a kernel's | 3 |
| qa4 | `hosts add` puts three reservations on one host | A, and C for the excess | 2, 3 |
| qa7 | Margins made for a large host fill a small one | A counts no margins. They follow the share | 0, 2 |
| qa8 | Idle stand-ins shrink the pool, and a guest dies | B | 6 |
| qa9 | A guest waits on a stand-in while its slow host is empty | B and C. With no disk, D | 6, 7 |
| ma2 | An unsaved kernel is never handed back | D. With B and C nobody waits for that where there is a disk | 7 |
| ma1 | An inherited kernel makes a log of 16 MiB too heavy | E: only the log's own part counts | 9 |
| qa5 | A log with no checkpoint fills the backups' disks | E: each seat claims | 8 |
| ma3 | Five seats need room for six copies on one disk | E: each seat claims for itself, so the leader need not | 10 |
| za10 | Room is counted in the wrong unit | none: a slip | 0 |
| nb1 | A reserved job dies for another's workers | A: neither is beyond its limit | 2, 5 |
| nb5 | The queue grants what margins hold | A: the margins become a debt, which no page backs | 2 |
| nb6 | One large `read` of a dormant job kills another | A, and the reader is parked after the call | 2, 5 |
| nb2 | An idle job keeps its peak set aside | D | 4 |

Of the earlier ones, A replaces the fixes of p1, n3 and aa2, and keeps p3's. C keeps those of p2, ad5 and n307. E keeps those of aw1, bi2, bc5 and bu1.

**ma3 looks small and is not.** `room.seats` is wrong for the leader's own checkpoint. But it also stands in for the copies that other hosts' leaders put on this disk, for which nobody else claims ahead.
To count only local seats before step 8 would let backups fill a disk, which is qa5.

## The steps
Each lands alone, with its test, and leaves the chip no worse.

| step | what comes | what goes |
|--:|---|---|
| 0 | **Built.** Room is counted in one unit. The pools are told every 5 s, whatever they are. Margins follow the share | `told.Equal(founded)` |
| 1 | **Built in part.** [The simulation](#the-simulation) | |
| 2 | **Built.** The brake of C (`vm/brake.go`), and `judge` (`kernel/promise.go`), which picks the victims. With none the kernel goes into debt. `keptFromFiles` follows `ShareOf`. Not built: `MostBuffered`, `MostOutput` and `UnderWay` still go by the first share | `withoutMargins`; a kill for a margin |
| 3 | **Built.** A job's `Quota` has the version of its birth, and `Node` the list of versions (`node/promise.go`). No other pool is asked, and no move is checked: see below | `assurance`, `Excused` in three packages, `Pardon`, and the limit of `Overdraw` |
| 4 | **Built** ([nb2](bugs/nb2-an-idle-job-keeps-its-peak-and-the-queue-hangs.md)). An idle job has what it uses, and is reminded like any other. If all that have memory are idle or parked, the first that is parked gets its whole limit, and the excess is a debt | `Reservation.peak` as the amount, but for a job that computes |
| 5 | **Built.** A long `read` and `MAP_POPULATE` wait between pieces while their job is parked. A search of the balancer's takes a job with a limit out of its anchor's pool only if the other has that much unclaimed. That is a look and no claim, and moves by invitation make none | |
| 6 | **Built.** Pools follow only the members. Where kernels run is not told at all | `IsStranger`, `LeftBehind`, `ownPool`, `crowdedGap`, `Pools.Away`, and `standIns` of the controller |
| 7 | **Built** ([ma2](bugs/ma2-unsaved-kernel-is-never-handed-back.md)). A hand-back that needs no checkpoint: the own instance replays as a warm standby. `FileCensus.Saved` fails for a hopeless checkpoint. Not built: the way home for a host that ails, and any change to `replaceDamaged` | the wait for `v.wanted` |
| 8 | **Built** ([qa5](bugs/qa5-a-log-fills-other-hosts-disks.md), [model](../spec/room/model.go)). A backup claims `Logs` as its log grows, with an offer or without, and says that it starves. `tidyJournal` rewrites only what fits. Not built: a seat that drops its log in order to start, which would make a bad disk of a good one | `waitsForRoom` as a condition of `overfull` |
| 9 | **Built** for memory ([ma1](bugs/ma1-a-lost-host-kills-an-unsaved-guest.md)). `burdenOf` says from one reading whether a log is to blame. Any other shortage slows the mail. On the disk, blame is still by `wronged` | `overweight` by `Fits` |
| 10 | **Built** ([ma3](bugs/ma3-five-seats-need-six-copies.md)). Backups pledge the room for a checkpoint and its spare copy, and the leader then counts only the seats on its own disk. Files are claimed for as before | `room.seats` as the only factor |

Steps 2 to 6 are of the kernel, and 7 to 10 of replication, so two can work at once. Steps 2, 3 and 6 change what a replay does, and 8 changes a frame.
An archive has no living process, so it needs no cohorts.

## The model
[spec/promises](../spec/promises/model.go) has A to C, for two jobs on three unequal hosts, with a silence at any time and two changes. It holds, and finds each of eight wrong variants within six steps. Five stand for 0.4.0.
For jobs with no limit its judge is close to the rule itself, so what it shows is that the parts agree: the choice of the victim, moves, limits beside cohorts, and that no hog is spared.
It takes a kernel's knowledge of the others as instant, and has no files, no eighth that is kept for small jobs, and no logs. It has the rule as first drawn, which is stricter than the sum that is built. A pass that meets a new version proves nothing and is made again, as in `spec/allowance`. Steps 8 and 10 have [their own](../spec/room/model.go).

## The simulation
`TestWhatFittedLives` (internal/kernel) has real kernels and real replication. A seed draws:
- six kernels on up to four hosts, which differ by up to eight times, and one to three changes to other such hosts;
- jobs whose peaks come to between 73 and 100% of each pool, at first and after some of the changes. Half have limits. They take, free, fork, move, write a file, and read much in one call;
- a hog that is older than all the changes, and one that is newer;
- in every other seed, instances that fail, and the rest of `Chaos`.

Seeds 1 to 400 pass. Three wrong variants that were tried by editing the code each fail it or its scripts within ten seeds: no limits, one cohort, and no earlier pools.
Every job must end well and find its bytes, both hogs must be killed, and in the end no debt is left and each pool has just its shares. A load fits by construction, so there is no run without faults to compare with.
That was wrong at first: in 1 seed of about 60, a job forked after a move, and its child brought a second copy of the heap, as it would with no change. So jobs fork only before they move.
`TestPromisesAreKept`, `TestIdleJobsHoldUpNobody` and `TestAHostThatCanTakeNoMorePagesBrakes` are fixed scripts on the same harness.

**Not built:** the test sends the pools itself, so no controller is in it. Its hosts have no size to the replication layer, and its disks are ample, so no seed meets the brake, a hand-back that waits, or part E. The model's wrong variants are no failpoints.
