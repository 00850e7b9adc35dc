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

## What it does not know
- Caches and pipelines; the kernels' own instructions; how many round trips a call really made (it counts one); that a writer waits for a
  full pipe; order through TCP or named pipes; and that a spinning thread would have spun for longer or shorter.
- Locks are handed over in the host's order, and a runtime that schedules its own work does so by the host's clock. Four equal goroutines, 0.23 s
  by hand, were modelled at 0.37 to 0.51 s (4 runs; the first model gave 0.61 to 0.70).
- Threads that the kernels gathered because they fought over pages made no faults, so the model spreads them at no cost.
- A `make` rule that needs one particular child may start after another has ended instead.

## A bug that only a small host showed
On two processors of a shared machine, 13 of 168 runs of the four threads were modelled at 0.067 s. The first guess was a `pthread_join` that
finds its thread gone, and so makes no call for the model to see. `--strace` showed that the joins had waited. A thread's `exit` wakes its joiner
*before* the event of its end, so the joiner could go on unordered. The call itself now counts as the end, and 321 of 321 runs gave 0.100 s.
The first guess is still a limit: threads that order themselves through memory alone are not ordered in the model.
