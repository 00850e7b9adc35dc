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
  causes come first. `internal/insight` plays that order with a clock for each thread and a list of busy times for each core.
  The same events give `--strace`. A thread that is not observed pays a few tests for nil at each trap; that was not measured.

## How good it is

`TestModelledTime`, on one core at 3 GHz and three at 1.5 GHz, while the 32-core host had a load average above 500:

| pinned work | by hand | modelled |
|---|---|---|
| eight processes, two on each core, then one alone | 0.1667 s | 0.1667 s |
| four threads that share a counter, joined, then one alone | 0.1000 s | 0.1002 s |
| strict turns through two pipes, between a big and a little core | 0.1000 s | 0.1000 s |

**Unpinned work is another matter.** Four builds of Lua with `make -j16` on 32 kernels gave 3.07, 3.41, 5.88 and 6.10 s. The
model keeps each thread on the cores where it really ran, and placement follows the host's timing. A factor of two is what
one long compile on a little core instead of a big one would give, though that was not checked run by run. To compare two
chips, pin the work or repeat the runs. A model that places threads itself would remove this, and would then be modelling
another scheduler than the kernels have.

What it does not know: caches and pipelines; the kernels' own instructions; how many round trips a call really made (it counts
one); which write a `poll` was woken by (it takes the job's latest); and that a spinning thread would have spun for longer or
shorter.

## A bug that only a small host showed
On two processors of a shared machine, 13 of 168 runs of the four threads were modelled at 0.067 s. The first guess was a `pthread_join` that
finds its thread gone, and so makes no call for the model to see. `--strace` showed that the joins had waited. A thread's `exit` wakes its joiner
*before* the event of its end, so the joiner could go on unordered. The call itself now counts as the end, and 321 of 321 runs gave 0.100 s.
The first guess is still a limit: threads that order themselves through memory alone are not ordered in the model.
