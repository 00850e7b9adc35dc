# Carrying on, under load

Keepers, detours and changes of hosts had been seen on one machine with little to do. This is what they did beside `build` and `day`, and on real machines.
[promises.md](d59d5dab/audits.md#carrying-on-under-load) has the counts. All machines were virtual, and differ in speed by up to three times.

## What it found
| what happened | why | now |
|---|---|---|
| With one of three hosts down, Linux killed a keeper | Its stand-ins had brought their host's whole pool of memory | [Pools follow the kernels](one-memory.md#pools-that-follow-the-kernels) |
| A broken link to a host that had been added was never gone round, and clients waited until their attachments expired | Hosts that were there before began to read its clock with the context of the call that told them of it, which ended at once. So its clock had no part in their date either. `check --hosts` found it, when `host-link` followed `swap-host` | They use their own |
| A job took 45 s for 0.5 beside one that spun on every kernel | Turns went to kernels | [They go to jobs](one-memory.md#processors) |
| A client was displaced from its own new job | The client of an earlier chip in that folder had outlived `down`, `rm` and `up`. Job numbers start again, so it took the job for its own, and would have had its results | A chip has a random name, which a client checks after it attaches |
| `hosts remove --connect` panicked, after the wish had been decreed | It told "this host" of the decree, and was none. It would then have waited for ever, with no steward to tell it of the change | It asks the hosts |
| A job from `--connect` failed at once while all hosts had no power | Only a host's own files waited for a cut to heal | Both wait for two minutes |
| A host with 60 other busy processes was said to have a slow *disk* | The 3 ms of the processor's probe mostly fitted into one of Linux's turns, and read 3 ms | It is 10 ms |
| `check --diary` would blame the wrong clients once hosts had changed | It took the instances of a host from the last layout | From that of the time |
| `check --hosts` never broke a link between hosts, nor slowed a processor or a network | | It does |
| A few kills of a keeper, of 1,320 kills, left a kernel without windows | A keeper came back before Raft had been told of posted entries | Mended by c1b9415. The same kills then passed |

Having the probe yield its turn also told the slow host, 103 to 300 ms against 3. We dropped it by argument: each yield costs a merely busy host a whole round of its own guests.

Old copies of whole hosts found nothing, in the simulator or in `check`. The simulator's test does catch a recovery from the wrong log. In its 42 seeds it does not catch
files that are not named for their tenure, which only `spec/seats` shows.

## A client that knew too few hosts
A client with `--connect` asked for new decrees only when a line broke or its kernel was silent. A check from outside showed that this is too seldom. A host that joins takes seats from other keepers,
which breaks no line. If the client's leader is then cut off it still answers, and the kernel goes to a keeper that the client has never heard of. Such clients waited for as long as the cut
lasted, and blamed instances that were up. A client now asks one member every 3 s whatever it hears, for one TLS handshake. Leaders could send their version with each answer, but the one that answers is the one that may be behind.

## A client behind a frozen relay
The same check killed all instances, and later froze a host. Most clients then waited until it thawed, though their instances were up elsewhere. There were two faults. A host's answer that an instance is down
counted as a broken way, so clients tried relays, and kept whichever was first to find the instance back. And a frozen relay closes nothing, while its Linux acknowledges all. Now a host's own answer ends the search, and
a client calls the relay of a silent line once a second (`relayed.go`). Hanging up on every silent line would be simpler, but an instance takes that for the client's death, and it may only be busy.

## A first host that is cut off
A new job with `--connect a,b` did not start while `a` was cut off from the others. The client gave its files to `a`, which tried for two minutes to find a second host for them. A host now tries once, and the
client goes on to the next and does the waiting. `status` and `hosts list` also believed `a`, which knew nothing of its removal. They ask every host anyway, and now take decrees from the answers.

## Minorities
`bench workday --minority` had undone each fault as soon as all kernels ran, and struck again. No build ended in 100 s of that, and none was shown to end while the minority was away.
Each draw now lasts until one has. The first cut on 256 kernels took 8.9 s, and no other more than 5.7.

## What a take-over costs
A take-over is about 1.5 s of probes, unless sockets close, and then a replay at the stand-in's speed. Two bars are close or missed for that reason.

**No more than 3 s at the peak of `workday`.** At full size the victim's kernel stood still for 2.08, 2.70 and 2.96 s after a kill, a pause and a cut, and the longest delay of any call was 2.16, 2.84 and 3.17 s.
On 256 kernels a replay may be let grow to 2.8 s, so worse runs must be expected. We tried a lower bound, at a quarter of the workload on 8 cores, with a cut, in turns:

| a checkpoint is due at a replay of | stall, s | longest delay, s | jobs an hour |
|---|---|---|---|
| 2.8 s | 2.43, 2.48, 2.28 | 3.07, 2.85, 2.51 | 9,398, 12,843, 10,278 |
| 1.0 s | 1.95, 1.83, 1.75 | 2.84, 2.31, 2.10 | 8,750, 11,189, 8,139 |

Half a second for 7 to 21% of the jobs is a bad trade, and the bound stays. A keeper that begins its replay while it probes hides up to a second for nothing. That has since been built ([standby.go](../internal/replication/replica/standby.go)), and these figures are from before.

**No more than 5 s beside a slow host.** On hosts of two saturated cores, one whose network was slow had given up its kernels after 3 s. But the last of them, on the busiest of the
other hosts, was replayed for 8 s, and a guest that visits every kernel waited 6.8 s. A host that is only somewhat slow could hand its kernels over as a stand-in does, with a fresh checkpoint. That is not
built: where the host is very slow it would add its own wait to the same replay. [slow-hosts.md](slow-hosts.md) has what was.
