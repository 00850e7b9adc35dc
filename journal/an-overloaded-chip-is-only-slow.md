# An overloaded chip is only slow

## The problem
1,000 kernels on 13 cores fell into a storm of rescuers under a tenth of the day, and stayed there after it. On ten real machines two keepers replayed standbys for seven minutes,
and 110 waiting clients opened 1,000 connections a second. Each is work that the chip does because it is late, and that makes it later.

**The rule:** what the chip does to recover is bounded, backs off, and is not set off by the observer's own lateness. A closed socket is still acted on at once, and no election is put off.

## Where the time went
256 kernels on two cores of a shared machine, with `power` on tmpfs. `bench day --quick --scale 0.256 --rate 60000 --duration 50s`, with `down` and `up` after 20 s and then one kill.
That is more than two cores carry. CPU is in seconds of each ten, from `/proc`, long after the offer had ended. Each column is one run.

| | before | after |
|---|--:|--:|
| the day ends after | not in 290 s | 174 s |
| `exec true` unanswered, at most | 124 s | 24 s, which is `down` and `up` |
| rescuers at once; started in all | 112; 1,072 | 3; 9 |
| CPU of rescuers; keepers; other instances | 8.7; 0.7; 7.3 | under 0.2; 2.5; 12 |
| threads | 4,150 | 3,250 |

Two shorter runs of the old program, the second at 200,000 a second, had 168 and 60 rescuers at once, and two of the new had 3 and 4. The new also ended on ext4 beside twelve clients (155 s, 5 rescuers), and on one core with a day of 30 s at 40,000 (182 s, 1 rescuer).

## Rescuers: the cause was the number of coordinators
A checkpoint's ticket was left to a keeper, and taken back after 500 ms even if that keeper was at work on it. After the last keeper the kernel made its own flush, which asks every seat each 100 ms and starts a rescuer. So one slow flush became one for each kernel.

| option | |
|---|---|
| One rescuer for the host | Not built. It leaves each kernel asking all others, which is where the 1.3 million descriptors came from. And copies are safe because a rescuer ends with the one instance that owns them |
| A few places for rescuers, held by locks | Not built. Paused instances could hold them all |
| Doubling the patience from keeper to keeper | Not built. Four paused keepers would cost 7.5 s in place of 2 |
| **A keeper answers a reminder, and keeps the request** | Built. No frame is added unless a flush takes 250 ms, and a silent keeper still costs 500 ms |
| **A checkpoint never makes its own flush** | Built. With no keeper in reach nothing commits anyway. `down` alone had started 168 rescuers |
| **On a crowded host all tickets go to a keeper, and waits grow with the crowd** | Built. A keeper's timers are on time while nicer instances wait, so the lag does not show that |
| **A rescuer's 3 s, and the pause before the next, double** | Built. Alone it would not bound their number |

Each of the first three that were built has a row of `TestLatenessMakesNoMoreCoordinators`, where 64 kernels have one coordinator.
**Our first version could go round for ever.** With stretched waits, the first keeper's five seconds were over before the fourth had been tried. Those that a request has passed over now stay out until it has ended.

**And it made real faults slower on a shared machine.** The crowd counted threads on cores that the chip may not use. Now it does so only while the chip's own cores are never idle (`instance/crowd.go`).
The longest gap in a job's output, in seconds, on 32 kernels and four cores of a machine with a load of 70 to 160, in turn with the old program:

| | before, seven runs | first version, three | now, four |
|---|--:|--:|--:|
| the first keeper is paused | 0.05 to 0.07 | 0.05 to 0.28 | 0.04 to 0.05 |
| two keepers are paused | 0.23 to 0.29 | 0.23 to 0.72 | 0.23 to 0.25 |
| the first is killed | 0.02 to 0.06 | 0.02 to 0.04 | 0.02 to 0.04 |

## Standbys
| in the simulator | before | after |
|---|--:|--:|
| standbys for 30 false alarms, on two keepers | 60 | 12 |
| for ten stalls of a keeper, which is deaf for 0.9 s after each | 17 to 24 | 0 |

We first tried to show this with short pauses, and the old code began only 12: late answers raise the lag, which already backs off. The gaps were frames that are lost, and stalls of over a second, which count as pauses and raise nothing.
A cap on standbys at once was not built: it would slow the first, real loss of a host. **The cost:** a leader that stops just after false alarms, or after its keeper's stall, is replayed cold, which is up to 0.9 s later.

## Clients
One watcher looks for all of its machine, and a client outside asks one host. Five hosts as processes on two cores, 40 kernels and 30 clients by `--connect`, one run each:

| | before | after |
|---|--:|--:|
| all is well: connections a second; cores that the chip uses | 145; 0.97 | 59; 0.57 |
| a kernel is blocked: the same | 203; 1.15 | 39; 0.49 |
| all clients have said so after | 16.7 s | 15.4 s |

The old figures grow with hosts and instances, and the new do not. Caching each instance's answer at its host was not built, since the connections would have stayed. Each client still opens about one a second.

## What was left
- **No bound on take-overs was added.** With the rescuers gone there was no false one, even at 256 kernels on one core. One late keeper cannot win an election alone.
- **The crowd is the whole machine's runnable threads.** That is too much where the chip fills a part of a busy machine, so a flush [counts no more than the chip's own could be](bugs/lf1-a-paused-keeper-stops-all-output.md). It does not show stolen time.
- **1,000 kernels on 13 cores were not run again,** nor were the standbys and clients on real machines.
