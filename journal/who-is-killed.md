# Who is killed, while hosts change

This is a design. Only the steps that say so are built. It comes from reading the code of c3ad71be and the reports below, and from [a model](../spec/promises/model.go). No option has been timed.

## The problem
Models that tested c3ad71be found sixteen ways in which a guest dies, or waits for good, for memory or disk that it had a right to. Nine need no fault.
Earlier rounds had more of the kind, and one fix led to the next: [p1](bugs/p1-lost-host-kills-guests.md), then [n3](bugs/n3-debt-outlives-the-fault.md), then [aa2](bugs/aa2-small-job-kills-a-guest-after-a-host-leaves.md);
[K63](bugs/K63-guest-is-killed-for-anothers-files.md), then [aw1](bugs/aw1-guest-is-still-killed-for-anothers-files.md), [bc5](bugs/bc5-guest-is-killed-as-room-comes-back.md), [bi2](bugs/bi2-moved-chip-never-kills-a-hog.md) and [bu1](bugs/bu1-guest-is-killed-as-its-log-gets-long.md).

They have one shape. **The code kills when room is short, unless it finds an excuse.** `borrower.conclude` tries four: `withoutMargins`, strangers over a sixteenth, an `assurance`, and `Excused`. The saver has `wronged`, `excused` and `reprieved`.
Each excuse is a guess at what would have been with no fault, made from what some kernel held at some moment. Where the guess is wrong, the default is a kill.

Beneath that, one figure, the pool, answers two questions: how much a guest *may* have, and how much the host beneath it *has*. A fault changes only the second. And the queue's reservations are a third figure, of which the killer has never heard.

## The rule
**A process is killed only for what its job takes beyond its promise. No fault and no change of hosts makes a promise smaller. What is promised and does not fit goes to the disk, or waits.**

So a kill needs a proof, and the default is to wait.

**A. What is promised.**

| to | the promise | it counts |
|---|---|---|
| a job with `--memory`, once it has started | its limit, or the pool's size if that is less, wherever its processes run | in the pool of its anchor, for what it holds, up to what is set aside for it now |
| the other jobs | together, each pool of the hosts under which they began, or of any later hosts. Files, and jobs with limits, may take all but an eighth of that | in the pool of the kernel that has the page |

Jobs that began under one version of the hosts are a *cohort*. A job's `Account` carries that version, so forks, threads and moves keep it. Only its own cohort counts against a job.
A job is *beyond its promise* on a kernel if its cohort is over that kernel's pool in every version since its own. This is a function of bytes in use and of the list of versions. It has no margin, no allowance and no memory of what anybody held.
With no change of hosts there is one cohort and one version, and it is today's test. The victim is the largest process of the largest job that is beyond its promise.

A move may not make its cohort overfill a pool of any of those versions. It gets `EAGAIN`, as it would have with no change.

**B. A fault changes no pool.** Pools follow the members, and not where kernels run. A kernel on a stand-in goes on borrowing from its own pool.

**C. What does not fit.** A kernel whose pool is dry, and that finds nobody beyond a promise, takes what it needs as a debt. The host puts the excess in its file of pages, as it does today.
A host with no disk for that tells its kernels so in each window, as it tells them of a short disk. Threads that would grow then wait, and all others run, so they can end and free memory.
It says that only while it has a stand-in or a debt. Otherwise its pool fits it, and a hog must get as far as its kill.

**D. A wait is for something outside the chip.** That is a host, a disk, or the end of a job that is within its promise, and `status` names it. Whatever the chip can do itself, it does:
a kernel goes home if it or its stand-in's guests wait, though its home is slow or it cannot be saved. A job that others wait for keeps only what it uses.

**E. The disk.** A seat writes nothing that it has not claimed on its own disk, and that includes its log and the rewriting of it. One that cannot claim takes no entries, and says so.
A process may run unsaved until its kernel's log is about to fill the leader's disk or those of most seats, or is what tips the kernels that are at home on its host over the memory.
Room that other programs have taken, and memory that strangers and heirs hold, can only make mail wait.

This was first drawn with a fixed part of the disk and of the memory for each kernel's log. That fails both ways. A guest that lived on a host's slack would be killed as soon as a fault took the slack.
And where guests' files have filled the disk, a log within its part would wait for ever. What is left is that the logs and files which a disk inherits from a lost host do count against its own guests.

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
- Two jobs with limits whose workers are pinned to each other's diskless hosts can wait for each other, with no fault. The balancer must not bring that about (step 5).
- A small job with no limit can now be the victim beside a large one that has a limit, once such jobs have used their eighth.
- Each kernel keeps the pools of every version that has a living job. An old version goes when a census finds none.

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
| 1 | The simulation below, with today's failures listed as expected | |
| 2 | First the brake of C, since all that follows makes debts: an input that says the host can take no more pages, heeded in `AwaitSolvency`. Then `Holding` says what the job's limit is. A pure function, `beyondPromise`, in a file of its own, picks the victims. With none, `conclude` calls `Overdraw` for what is wanted. `keptFromFiles`, `MostBuffered`, `MostOutput` and `UnderWay` follow `ShareOf` | `withoutMargins`; a kill for a margin |
| 3 | `Account` has the version of its birth, and `Node` the list of versions. The last pass before a kill asks every kernel that shares a pool with this one in any of them, for bytes by cohort. `Advance` checks a move against them | `assurance`, `Excused` in three packages, and the limit of `Overdraw`. `Pardon` becomes the eighth that A leaves |
| 4 | A dormant job has what it uses, and is reminded like any other. If all that have memory are dormant or parked, the first that is parked gets its whole limit, and the excess is a debt. Without that, and so before step 2, a job that wants its peak again would hang a pipeline | `Reservation.peak` as the amount |
| 5 | Long calls wait between pieces while their job is parked. The balancer keeps a job with a limit in its anchor's pool, unless another's dispatcher has room that nobody has claimed | |
| 6 | Pools that follow only the members. Where kernels run is still told, for the queue's cores alone, and makes no version | `IsStranger`, `LeftBehind`, `ownPool`, `Crowded`, `crowdedGap`, the `away` of `poolsOn`, and `leader.standStill` for a kernel that is loaded |
| 7 | **Built** ([ma2](bugs/ma2-unsaved-kernel-is-never-handed-back.md)). A hand-back that needs no checkpoint: the own instance replays as a warm standby. `FileCensus.Saved` fails for a hopeless checkpoint. Not built: the way home for a host that ails, and any change to `replaceDamaged` | the wait for `v.wanted` |
| 8 | **Built** ([qa5](bugs/qa5-a-log-fills-other-hosts-disks.md), [model](../spec/room/model.go)). A backup claims `Logs` as its log grows, with an offer or without, and says that it starves. `tidyJournal` rewrites only what fits. Not built: a seat that drops its log in order to start, which would make a bad disk of a good one | `waitsForRoom` as a condition of `overfull` |
| 9 | **Built** for memory ([ma1](bugs/ma1-a-lost-host-kills-an-unsaved-guest.md)). `burdenOf` says from one reading whether a log is to blame. Any other shortage slows the mail. On the disk, blame is still by `wronged` | `overweight` by `Fits` |
| 10 | **Built** ([ma3](bugs/ma3-five-seats-need-six-copies.md)). Backups pledge the room for a checkpoint and its spare copy, and the leader then counts only the seats on its own disk. Files are claimed for as before | `room.seats` as the only factor |

Steps 2 to 6 are of the kernel, and 7 to 10 of replication, so two can work at once. Steps 2, 3 and 6 change what a replay does, and 8 changes a frame.
An archive has no living process, so it needs no cohorts. Step 6 ends "a guest that wants more of a host that is full from standing in waits", wherever there is a disk:
`TestAWaitForALostHostsMemoryIsShown` must then take the disk away, and `TestPoolsThatComeBack` must change members and not stand-ins.

## The model
[spec/promises](../spec/promises/model.go) has A to C, for two jobs on three unequal hosts, with a silence at any time and two changes. It holds, and finds each of eight wrong variants within six steps. Five stand for today's code.
For jobs with no limit its judge is close to the rule itself, so what it shows is that the parts agree: the choice of the victim, moves, limits beside cohorts, and that no hog is spared.
It takes a kernel's knowledge of the others as instant, and has no files, no eighth that is kept for small jobs, and no logs. Step 3 should extend `spec/allowance` with a pass that meets a new version. Steps 8 and 10 have [their own](../spec/room/model.go).

## The simulation
It belongs in internal/kernel, on `sim.Chip`, with real kernels and real replication. Today the tests of pools send `Regroup` by hand, and those of disks run toys, so no test has both.

**What the simulator lacks:** a memory and a disk of its own size for each host, and a file of pages that may be refused; a real `Usurped`; and the controller. For that, `poolsOn` and the decision of `keepPools` become functions with no I/O, and each simulated host runs them on what it has heard.

**A seed draws**
- 3 to 6 hosts whose memories differ by up to sixteen times, 2 to 4 kernels for each, and 3 or 5 seats. A disk is ample, too small to save the largest guest, or of no use for pages.
- A script for each job: take, free, fork, move, share a heap, read a stream, read much in one call, sleep, or feed another job. Half have limits. The sum is 50 to 100% of each pool, and most seeds are over 90%. One seed in four has a hog.
- Faults: a host or an instance is killed, paused, cut off one way or slowed, the presiding one most often. Hosts are added, removed and replaced by smaller ones, weights change, and another program fills a disk.

**Each seed runs twice.** The first run has no fault and no change. Jobs are pinned, and their steps wait for each other in an order that the seed fixes, so that a fault cannot change what is held at once. A job that begins after a change is drawn to fit the new hosts.

| check | when |
|---|---|
| A job that lived in the first run lives in the second, gets no `ENOMEM` or `ENOSPC`, and finds its bytes | at its end |
| No job is killed within its limit, in either run, and every hog is killed | at its end |
| No host holds more than its memory and its file. No write finds a disk full, unless another program filled it | after each step |
| A pool's allowances less its debts add up to its shares | after each step |
| Whatever has waited 10 s is named in `status`, with a cause that is true | each second |
| Once the faults end and the disks have room, all jobs end, each kernel is at home, the pools are the members', and no debt or claim is left | within a simulated minute |

Each of the sixteen bugs becomes a fixed script on the same harness, and each wrong variant of the model a failpoint that some seed must catch. The harness counts the seeds that reach a debt, a wait, a second cohort and an unsaved hand-back, and fails if any count is 0.
Shares of 4 to 6 MiB, as in today's tests, should keep a seed to seconds. CI runs a few, and a hunt thousands.
