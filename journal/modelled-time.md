# Modelled time comes from playing a job's events again

## The problem

A chip designer wants to know how long a job would take on the chip. The host's clock cannot say: it runs all cores at one
speed, and fewer at once than the chip has. The guest's clock is the host's. And nothing may cost a build more than 2%
while it is switched off.

## Options

- **A virtual clock in each kernel**, carried on messages as the real one is. Not built. A load report or any other stray
  message from a kernel that the host happens to favour would push the receiver's clock forward over work that it still had
  to do, so the answer would depend on the host's scheduler. It would also be paid for on every message, always.
- **A clock for each thread, inside the kernels.** Not built. It is right, but every pipe, futex and wait would have to
  carry a time.
- **Record events, and model afterwards in the client.** Chosen. An observed thread records each call, remote fault,
  migration and end, with its count of instructions. The guest's clock is causal, so sorting by it gives an order in which
  causes come first. `internal/insight` plays that order on the chip's cores.
  The same events give `--strace`. A thread that is not observed pays a few tests for nil at each trap; that was not measured.

## How good it is

`TestModelledTime`, on one core at 3 GHz and three at 1.5 GHz, while the 32-core host had a load average above 500:

| pinned work | by hand | modelled |
|---|---|---|
| eight processes, two on each core, then one alone | 0.1667 s | 0.1667 s |
| four threads that share a counter, joined, then one alone | 0.1000 s | 0.1002 s |
| strict turns through two pipes, between a big and a little core | 0.1000 s | 0.1000 s |

## Unpinned work: the model places threads itself
The first model kept each thread on the cores where it really ran, and placement follows the host's timing. The second turns the events
into a script of what follows what, and plays it in modelled time, so it can choose cores. Lua with `make -j16` on 8 big and 24 little
cores, on a shared host at loads of 40 to 150:

| | modelled seconds |
|---|---|
| threads where they ran (still reported, and used for loads and the trace) | 3.1 to 3.3, or 6.0: one long compile on a big or a little core (5 runs) |
| at each slice, the fastest idle core | 3.02 to 3.38 (5 runs) |
| the fastest cores for the threads that have computed most | 3.20 to 3.24 (6 runs, two of them on 2 processors) |

First come, first served leaves it to microseconds who gets a big core that falls idle. Two more things had to go that were the host's and
not the job's. A parent that waits for *any* child waits, the nth time, for the nth end in the model. And a thread that only sleeps in a
loop until it is killed no longer stretches the job to the host's time.

Unpinned work on one big and three little cores, 20 runs, half of them on one processor, at a load of 160:

| | by hand | modelled | where it ran |
|---|---|---|---|
| 40 equal processes | 0.1067 s | 0.1068 to 0.1074 | 0.133 to 0.163 |
| 16 equal threads, and one that ticks | 0.1067 s | 0.1069 to 0.1081 | 0.118 to 0.167 |
| 60 short processes, two at a time | 0.1333 s | 0.1372 to 0.1376 | 0.195 to 0.288 |

The last was first 0.144 to 0.152: a child is born while its parent has the big core, and spent a whole slice on a little one. Slices now
start short. The price of all this is that the figure is for a better scheduler than the kernels have, which never move a thread up to an
idle big core; hence the second figure. It is not a bound: the Lua build once ran in 3.0 s as placed.

## Where the host's time still came in
Cargo, building `regex` and `serde_json` on 16 kernels, was modelled at 223 s when a busy host took 238 s. All its instructions take 65 s on one big core.
The same events now give 14.3 s. These were the leaks; the third column is from `TestModelledTimeIsNotTheHosts`, where each case takes 2 ms by hand and now in the model.

| leak | what the model does now | before |
|---|---|---|
| A loop of timeouts, as cargo's wait for its compilers, lasted as long as on the host | When an attempt succeeds and the cause is known, the thread waits for the cause, and the timeouts go | 129 ms on a futex, 49 ms in `poll` |
| So did a loop of `WNOHANG` and a sleep | A sleep is skipped if the cause has come by then | 60 ms |
| A sleep included the host's lateness | Events carry the length that was asked for | 6.2 ms |
| A thread that may use only some cores stayed where the host had it | Events carry the set, and the model chooses within it | 2.5 ms |
| A read waited for the last write that the host had made | It waits for as many writes as supplied its bytes. FIFOs count too | |
| A `make` that lagged found several children ended, and replaced none until all had | A fork needs only as many ends as keep it within the pool's size | |
| A parent that polls its children's pipes took them in the host's order | Its nth wait is for the nth end, as for `make` | |

The guess was that `build` followed the host too. It hardly did: it has no timeouts, and lost only 5% to the lagging `make`.

| `build`, modelled seconds | 256 kernels | 16 kernels | host's seconds, at 256 |
|---|---|---|---|
| before, on a busy host: on 32 processors; on 4 | 3.73; 3.74 | | 28; 59 |
| the same events now | 3.55; 3.55 | | |
| `rookery bench modelled` on an idle host of 32 cores (3 runs) | 3.55 each time | 13.6 each time | 9.5 to 13.4 |
| the same, on 8 of its cores | 3.55 each time | | 26.7 to 27.5 |

## Saying when it is unsound
Some steps cannot be freed from the host. No call tells a mutex, which the chip might have found free, from a hand-over of work that it must wait for.
Telling them apart by the futex's value would fit one C library, and was not tried. Nor can a thread that polls a flag be told from one that means to sleep.
A list of suspect calls would mark every job, since all have a few. So such steps are marked in the script, and it is played again without them, and
again with a guess for each wait whose cause is not known. If those differ by more than a tenth, the report says *unsound*, and names the causes that matter.

`build` is sound by that test. Cargo was not, and rightly: three runs gave 14.0, 14.3 and 18.8 s, of which about 9 s were left without the order of the futexes.
[lockstep.md](lockstep.md) has what mended that, and does tell a mutex by its value after all.

## What it does not know
- Caches and pipelines; the kernels' own instructions; how many round trips a call really made (it counts one).
- Order through sockets that are not a pair, file locks and memory is only guessed, for the test of soundness. So are a full pipe, the end of one, a poll alone, a stop and a signal to a group ([i6](bugs/i6-modelled-time-is-half.md)).
- A wait that the host did not need leaves no call. So a consumer that always found its queue filled may run too early in the model. The report says *unsound* where that could matter ([k27](bugs/k27-unseen-wait-is-called-sound.md)).
  It cannot see a loop that reads the `time` counter, or that spins without the kernel noticing.
- A loop that makes a fixed number of attempts, and is not waiting for their success, loses its timeouts if one does succeed.
- A runtime that schedules its own work does so by the host's clock. Four equal goroutines, 0.23 s by hand, were modelled at 0.37 to 0.51 s before the
  changes above (4 runs; the first model gave 0.61 to 0.70).
- Threads that the kernels gathered because they fought over pages made no faults, so the model spreads them at no cost. [modelled-costs.md](modelled-costs.md) has since changed that.
- A `make` rule that needs one particular child may start after another has ended instead.

## A bug that only a small host showed
On two processors of a shared machine, 13 of 168 runs of the four threads were modelled at 0.067 s. The first guess was a `pthread_join` that
finds its thread gone, and so makes no call for the model to see. `--strace` showed that the joins had waited. A thread's `exit` wakes its joiner
*before* the event of its end, so the joiner could go on unordered. The call itself now counts as the end, and 321 of 321 runs gave 0.100 s.
The first guess is still a limit: threads that order themselves through memory alone are not ordered in the model.
