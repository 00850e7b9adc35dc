# What a silent kernel waits for when machines fail

## The question for real machines
On ten hosts of 8 cores, with 256 kernels and the day, one run each gave a longest silence of 86 s when a host lost power, and of 104 to 148 s when two were removed.
At a light load it was 53 s when all lost power. The stall at a removal did not repeat on one machine, with a delay or with a narrow network.
Do these repeat, and what does each silent kernel wait for? Five seats need eight hosts, and two are to be lost, so ten is the smallest cluster that answers it.

## How it was measured
Ten virtual machines of 8 EPYC cores, and one of 2 for the clients. Other tenants took up to a fifth of some. It took 96 core-hours.
- A process on each kernel prints a line each second, and a *silence* is the gap between two lines at the client. So it is about a second more than the kernel stood still. If the job's anchor is struck, all kernels seem silent.
- Always beside it: 27 heaps of 300 MiB, a ledger that eight moving processes share, and 256,000 files. The *light* load adds a twentieth of the day, and the *day* is offered in full.
- A host that loses power is started again after 6 s, or after 1 s if all do, with a new boot id and no memos. Two that are lost are cut off first, and removed after 20 s.
- The builds had a patch that logs a waiting leader's state, and a keeper's turns, every 2 s.
- In the last six runs with the day, the ledger, the heaps and the files were read back right. The day was killed, so its own checks at the end were not seen.

## Where the time went
Seconds of silence, one run of 09feb632. With no fault, the day gave up to 4.1.

| | half of the kernels | 90% | the last | why that was last |
|---|--:|--:|--:|---|
| all lose power | 13.0 | 22.1 | 26.1 | keepers won 224 recoveries. Its replay took 72 ms of a core, and its first two commits 8 and 9 s |
| one loses power | 3.4 | 4.4 | 24.3 | one keeper won 16 of 26 elections. Its round trips grew by a second each second, while its timers were on time |
| two are lost and removed | 5.2 | 16.8 | 59.9 | two keepers won 47 of 60 elections |

So the stalls repeat, at a quarter to a half of their first lengths.

**The limit.** A second of each silence is the pulse's own. A closed socket shows at once, and silence after 1.5 s of probes. A kernel of the day has about 1.1 s to replay, and at most 2. A host's 26 kernels go to the four others of its cell, which have about four idle cores each: 1.8 s.
That makes 3 s for a loss of power, and 4.5 s for a silent host, or 7 s for two of one cell. After a loss of power on all, the hosts' instances have started after 3.5 s, so about 6 s.

## What was changed
Each line has those above it. A cell is the longest silence of each run.

| | all lose power | one does | two of different cells | two of one cell |
|---|---|---|---|---|
| 09feb632 | 26.1 | 24.3 | 59.9 | |
| 1. A loop reads all that has come. 2. A recovery's winner offers the kernel to its own instance | 13.5 | 18.9 | 22.8 | |
| 3. A crowded keeper deals kernels on | 10.7 | 14.7 | 8.4 | |
| 4. A replay vouches every 10 ms. 5. A ballot is given time. [The changes for overload](an-overloaded-chip-is-only-slow.md) | 10.9 | 7.0 | 7.3 | |
| 6. Seats stand a round trip apart | 11.5 | 7.0, 11.6 | | 18.0 |
| 7. Replays take turns | 14.6 | 6.3, 9.3 | | 17.8 |
| 8. A crowded keeper's paced kernels are nicer | 18.6 | 7.2, 4.8 | | 14.6 |
| 9. A seat that was asked to lead stands again | 16.7, 16.5, 10.4 | 10.1, 6.8 | 6.1 | |
| the aim | 15 | 5 | 10 | 10 |

From line 5 on the differences are within the noise of these machines. None of the changes touches what is safe: each only chooses who stands, when, or what runs first. So no model has changed.

1. **A keeper's intake had a ceiling.** Each turn of its loop read 64 KiB of a lane, or only the rest of one frame, and ended in a sync. A keeper takes in 20 MB/s of the day. With kernels to run, its turns took tens of milliseconds, and all that it was sent queued in the exchange.
   A removal adds copies to that. The kernels that it stood in for then made no commit until they had gone home, which looked as if the change of seats had stopped them. Since this change a removal has cost about 7 s at most.
2. **Keepers win recoveries** since a leader spares its own disk. To prefer the own instance's log would be unsafe, so the winner catches it up, and asks it to call an election. Keepers ran 224 kernels before, and up to about 35 after.
3. **What lets a keeper win one election lets it win all:** it has noticed first, or has the longest logs. Staggering alone cannot mend the latter, so the winner passes the kernel to the first seat that holds its log (`dealing.go`). The most on one keeper fell from 25 to 9 or 12.
4. **Replays waited for each other** for 6 to 10 s in each 2.5, at the lock under which a process looks for rot after every window.
5. **Elections split,** since seats stood 3 ms apart and again after 20. With 6, in the simulator: six kernels of a lost host, at 100 ms each way. These are the median of five seeds, and the terms that were used.

   | | neither | a ballot's time | a round trip apart | both |
   |---|---|---|---|---|
   | until all run | 2.9 s | 3.6 s | 1.6 s | 0.93 s |
   | terms | 19 | 18 | 11 | 6 |

   So 5 alone is a loss. On a quick network both add next to nothing. Where there is lag, a take-over whose first seat is gone too is up to 200 ms later for each such seat.

**7 and 8.** Before them a keeper's loop had a fifth of a core among 25 replays, and stood still for over 0.7 s five times. With both it did not. Neither is proven by the longest silence.

**9** was found in the run of line 8, where such elections left a kernel without a leader for 4 s. In the simulator 1.25 s became under 0.9.

## Wrong guesses
- That a change of members, or the hand-back, stops a running kernel until its new instance has replayed. It was the keeper's queue.
- That replays were the long part. Before 1, a kernel that "replayed" for 8 s had used 0.1 s of a core.
- That a seat's confirmation of a checkpoint makes Raft send the whole log again. It can, but a filter for that saved nothing after a recovery (13 MB either way): a seat that joins takes the log anew from its checkpoint, by design. It was not kept.

## What stands in the way
- **One host: 5 to 10 s, for a limit of 3.** Elections end 1 to 3 s after the loss, and the last replay up to 4 s later, since the six or more on a keeper get about three cores between them. A shorter bound on replays would cut that, and costs checkpoints all the time. It was not tried.
- **Two of one cell: 15 to 18 s, for a limit of 7.** A kernel whose first seat is lost too goes to its second, so one keeper gets 26 kernels and the others 13. Standbys and checkpoints follow the same order, so to even it out means changing all three.
- **All hosts: 10 to 19 s.** In the slow runs the recoveries of one cell began 3 to 9 s after the other's. A recovery waits 10 s for every seat, and the slow runs fit a keeper that started late. That host's log was lost in a later fault, so this is not shown.
- **A hand-back stops a kernel while its own instance loads the checkpoint:** 0.1 to 0.7 s as a rule, and up to 3.2 s with a heap of 300 MiB on a full host. The instance could load it first as a standby, but a standby is dropped with each checkpoint that arrives.
