# Two failures at once, a greater loss, and hosts that differ

## The problem
On 16 hosts, each of the 120 pairs blocked some kernel, and two lost disks ended the chip. A host at 60% speed kept its full share.
One that rejoined under load made healthy hosts give up their kernels in turn.

## Changing the size of a group
The commit and the recovery already took five seats. What was missing was a way between three and five on a running chip, since a recovery
trusts that whatever is committed is on a majority of the seats that the layout has. Only the last of these was built.

| option | verdict |
|---|---|
| Change size by a recovery | Every kernel stops and replays, and a fault in that moment needs all seats back |
| Keep five seats on four or three hosts | A keeper can hold only one seat of a kernel, and three small hosts have three keepers for four backups |
| Remove the lost hosts first, and leave their seats homeless | A restart of the rest before the narrowing could never recover, and the hosts could not come back either |
| Drop only the last two seats | The lost ones may be any two. To swap them to the end takes up to three more plans, each of which throws a good disk away |
| Number the seats anew | The number is in every Raft id, memo and frame in flight |
| **Leave holes,** and make either change a plan | Chosen. Five seats with two vacant are three that must all agree, which is what a plan proves already |

**Widening needs phantoms.** It is not enough that the three seats share an entry: two of them go on committing until the change is decided
(`spec/resize -variant no-phantoms`, 15 steps). With two voters that no process is, every entry needs all three. A recovery would undo that (`recovers-widening`, 16 steps), so none is made meanwhile.

**Narrowing comes before the loss,** and moves the lost host's own instances in the same plan. Had they moved with the loss, their empty disks would be bad ones among three,
and a second failure just then would end kernels that five seats would have kept.

**What went wrong.**
- A variant that let the moving seat acknowledge was meant to fail, and held: with two others vacant, all three commit anyway.
- After a cancelled widening and a lost host, the two seats that were left both counted as settled, so neither asked for a recovery. A seat with voters left over now reports, and is not `up`.
- A keeper with no seats crashed as it tidied its journal. Chaos found it at seed 111.
- The simulator does not run the controller, which cancelled any plan while a member was silent, and so every narrowing. Only `check` on real processes showed that.

## Cells
| hosts | fatal pairs with three seats: before; now | fatal sets of three with five seats |
|---|---|---|
| 16 | 120; 35 of 120 | 40 of 560 |
| 64, with 1,024 kernels | 1,088; 140 of 2,016 | 160 of 41,664 |

Cells of three would give 18 pairs on 16 hosts. But each of two hosts would then take half of a lost one's load, and widening would move most seats. With five to nine, chips of under ten hosts are placed as before.

## Figures
All hosts were processes on one shared machine, so they shared a disk and had no delay between them.

**Builds** (`bench build --quick --scale 0.5`, 64 kernels on 8 hosts, 8 cores). Run side by side on the same cores, three seats took 54.7 s and five 57.6: **5% more.**
The keepers' CPU rose from 7.7 to 11.8 s and the hosts' from 39 to 46, of about 200 in all. Run in turn on cores of their own, they were too noisy to tell:
26,700, 20,800 and 30,000 jobs an hour with three seats, and 23,400 and 23,900 with five. The 20,800 was the first run of a new binary. Without it the cost is 16%.
To send even small checkpoints to only two keepers saved 3 s of the 200, and was not kept.

**Stalls** (40 kernels on five hosts of one core, five seats, two builds beside the day at 0.015). Ten guests each wrote and read a file in `/tmp`, one call at a time. Each fault lasted 9 s.
These are the longest waits in seconds, in two runs, of which only the second had the last change to the probe below.

| fault | one host | two hosts |
|---|---|---|
| killed | 2.1; 4.4 | 6.3; 4.3 |
| frozen | 4.7; 3.4 | 12.7; 14.8 |

With no fault it was 1.4 and 1.7. The load seems to have been lighter while one host was frozen. The waits with two frozen outlast the fault, so they include the hosts' return; they were not taken apart.

## Giving kernels up
To start a lost kernel afresh among the others would need a repair in every protocol: they hold its pages, grants, names, children and counts of messages. So the chip is replaced, and all jobs end.
Salvage already replayed each kernel from any one log. It now writes the chip's own files as an archive, for which it had to learn of lent names.

- The first version killed the instances before the salvage, and lost a confirmed file in silence. A leader whose disk is spared had it only in memory, and both keepers were gone. They are now stopped cleanly.
- A new identity does not shut old disks out by itself: two that come back together vouch for each other, and run on as a minority. So the succession is in every greeting.
- A half-filled chip takes no job. So an interrupted command can simply found another.

With three of eight hosts and their disks lost, all 3,306 files came through, 100 MB of random bytes among them. Salvage took 6 s, and founding and filling 26 s, on a loaded machine.

## Shares
Cores count from the founding, since on three hosts no kernel can move later. Speed does not: one reading while all hosts start is noise. It is the median of a minute's timings.
The timed task was SHA-256, which would have ranked processors by whether they have instructions for it. A host whose `rookery host` was stopped for half of the time read 24 ms against 12, and went from 7 kernels to 4.

## Healthy hosts that gave up their kernels
The study's steps did not show it in two tries. Killing or freezing two of five hosts did.
- The first guess was that a host which stands in waits for its own cores, and is compared with idle ones. Such waits no longer count while the chip has a quarter of the cores. With only that, three healthy hosts still gave up in one run, at 458 to 722 ms against 30 to 35.
- The likely rest was Go's own queue: on one core the probe waits for a thread that itself waits for the core, and Linux counts that as sleep. With that taken off, and `rookery host` and the folder server counted as the chip's work, none gave up in one run.
  The chip was whole 3.8 s after two killed hosts returned, against 22.7, and 13 s after two frozen ones, against over 40.

## Whole only after 82 s
Eight rounds of killing all hosts and wiping one were each whole within 6 s. What differed in [the audit](audit-of-the-new-commit.md) is probably its age: a live folder makes a tree whenever a job reads something new, and a wiped host
fetched and synced them one by one, at 22 ms each. Some 3,000 would explain it. In batches, about 400 trees take 1.2 s against 8.6. The audit's scene was not run again.
