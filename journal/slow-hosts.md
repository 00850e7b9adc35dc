# Leaving a slow host in time

## The problem
A host that is ten times slower than the rest must give up its kernels within 10 s, and nobody else may wait more than 5. On six machines of two saturated cores, 60 ms more on one's network took 11 s and held a client for 6.8.
A network of 2 Mbit/s took 20 s.

## Who judges a network
**Each host judged its own,** from its round trips to those that it had heard in the last two seconds, and then told the others. Where the network is bad enough it has heard nobody, and cannot tell anybody. And one late answer in a row of prompt ones, which a busy host
gives all the time, raised the median that it was held against.

**Now the others judge** ([reach.go](../internal/replication/members/reach.go)). Each host keeps the lesser of its last two round trips to each other, complains of one that has been ten times its median for 1.5 s, and a host ails while more than half complain. Nothing has to pass over the slow link.
- Sending the times themselves, for each host to judge, would let two keepers rest a relapsed host for different lengths.
- Silence counts too, which bounds a take-over however far a slow network has stretched the probes. But a host that was only silent is forgiven at its first prompt answer, or every pause would cost ten seconds of rest, doubling.
- TCP's own round trip would tell a slow network from a paused process. We did not build that: the faults of `check` could not show it.

It is the round trip that is judged, so a narrow link counts only once it is full. In one run 20 Mbit/s was enough for the load, and nothing moved.

## What a client waits for
| what | was | is |
|---|---|---|
| The replay, while the kernel stands still | after the election | before it, for up to 3 s, while the slow leader goes on |
| The replay's share of a full host | that of any thread: 8 s for one second's work | the arbiter gives out one turn fewer for each |
| A kernel elsewhere with a keeper on the slow host, under `power` | waited for both keepers, and might send its messages by the slow one | syncs its own disk, and uses the other |

## Three runs
Each had six machines of two cores, with `power`, under `check --load build,day`. Each cell is the seconds until the last of the host's kernels ran elsewhere, and the longest wait of any other host's client.

| | the others judge; warm standby; replays take cores | and no escorts or waiting by an ailing keeper | and complaints are passed on sooner (dbdddfc) |
|---|---|---|---|
| no fault | | 1.9 of waiting | 1.5 of waiting |
| 60 ms more | 4.5; **6.6** | 4.5; 4.0 | 3.2; 3.2 |
| 500 ms more | | 3.5; 4.9 | about 4; 4.3 |
| 20 Mbit/s | 8.1; **6.6** | it did not ail; 2.1 | |
| 2 Mbit/s | 3.1; 3.9 | | 4.5; 4.1 |
| 10 operations of the disk a second | 3.3; 3.1 | | 7.2; 4.5 |

The first run did not say which calls had waited, so `check` now does. Since then each has been a computation that is queued behind 15 others, in a thread that is moved all the time.
60 busy processes beside a host did nothing in the last run, and rightly: they were of another session, and Linux shared the cores by session.

## Getting well
A host had to be well for its whole rest, and any one reading of four times the median began that again. On a busy machine under `check` one whose disk had been mended was still ailing after 90 s. Only slowness that lasts for 0.75 s now does.

## A slow processor on a busy machine
`TestPromisesOnHosts/4/slow-processor` failed once: "kernel 2 is back on host h2", 13 s into the fault. Its evidence was not kept. Six to nine copies of that check on eight cores showed two causes that fit.

**The check kept the numbers of the host's instances from before the fault.** A host that gets no core at all in its millisecond is taken for lost, and its instances are started on others, under the same numbers.
The check then took kernel 2, on its own instance on another host, for one that was back. A harsher throttle gave the same message in 7 runs of 15, and the five that we read had h2 removed. With the present layout asked for, it was 0 of 6. The throttle is as it was.

**Waits for a core hid a throttled host.** The healthy hosts' sums took 40 to 160 ms, of which they ran for 20, and the stopped host's 300 to 900. So it was only just ten times slower, or not.
Less the time in Linux's run queue, the healthy ones read 18 to 25 ms however busy, and the stopped one mostly 200 or more. That is now judged too.

The throttle's millisecond is itself 8 to 14 ms at the median on such a machine, and up to 400. Neither a raw `nanosleep` nor a short slice changed that. `SCHED_FIFO` did, and so did stopping the host for 80 times as long as it had run:
both got it removed, which is another fault than the one that is meant.
