# Sharing the host: turns, slack and threads that cannot wait

## The problem
With descriptors made local by a throwaway patch, the day beside builds still had waits of 8 to 15 s, on one host and also on 16 that were half idle. The cause had not been found. And
with commits made cheap ([posted-entries.md](posted-entries.md)), the day cost nearly as much as before: each saved wake-up was spent on another commit.

All figures here are of a quarter of the workload, with 64 kernels on one 8-core virtual machine, and each is one run. **That machine's speed changed by more than two times within the hour,** so
only neighbouring runs can be compared, and we trusted counts and shares of a profile more than times.

## Waits: a kernel that is stopped in the middle of a slice
Eighty compilers on 32 cores each run a third of the time. A kernel whose thread Linux has set aside takes no message until it runs again, and the day's threads on that kernel wait with it. The
busiest of them have a burst due every 5 ms, so they never catch up while the compiler lives.

| option | |
|---|---|
| `sched_yield` between slices, so that the thread waits outside the kernel | Not built. It had cost a tenth of the throughput [before](cost-of-a-hop.md), and what it does differs between versions of Linux. |
| Tokens as locks on files, or bytes in a pipe | Not built. Locks have no common queue and no timeout, and bytes die with their holder. |
| **An arbiter that hands out turns of 25 ms, as many as there are cores** | Built, in the supervisor. A kernel that waits is between two slices, so its loop applies messages and runs threads that have just woken. It is only advice. |

| `workday` at 40% of the day | p99 of the worst kind | jobs an hour |
|---|--:|--:|
| no turns | 1,346 ms | 29,200 |
| turns | 182, 217 ms | 30,300, 30,400 |

A kernel keeps the rest of its turn when its compiler waits for another kernel. Otherwise each of a hundred calls would send it to the back of the queue.

At the whole day that was not enough, since a loop that woke still waited for the end of a compiler's slice.

| `workday`, whole day | p99 of the worst kind |
|---|--:|
| loops that wake often do not preempt, [as before](workday.md#preempting-unless-restless) | 4,930, 6,046 ms |
| all loops preempt | 3,765 ms |
| and guests' slices are 0.7 ms | 2,403 ms |
| and instead, half as many turns | 538 ms |
| and instead, guests are 10 nicer | 619 ms |

Half as many turns leaves cores idle when there is no day. Niceness cannot be undone without privilege, and would make a chip lose against all else on its host. So a kernel has a second thread, which is nicer,
and is used only for long computations beside threads that are paced by timers. `SCHED_IDLE` gave 234 ms in its one run, but the machine was speeding up just then, and under it any other program could
stop a kernel for seconds. The rule about restless loops is gone: it had come to demote exactly those that others waited for.

## Cost: wake-ups
An instance that wakes has nothing in the caches, and its page tables are cold too. A `timerfd_settime` took 6 µs there, a write to a socket 4.5, and a write to the log 16.

The gap between windows had been set from a commit's round trip, which is now zero. A fixed gap slows every chain of messages. What tells the day from a chain is that its threads sleep on timers, and so have time to
spare, until they fall behind. So a kernel with many such sleepers has slack, and a thread that no timer has woken for four slacks takes it away from its own kernel, and from the one that it asks.

| `day` | commits a second | µs a change |
|---|--:|--:|
| no slack | 33,400 | 14.9 |
| 2 ms, and none for a thread that has not slept for 10 ms | 23,300 | 14.0 |
| 4 ms, 10 ms | 19,100 | 13.9 |
| 4 ms, 30 ms | 15,400 | 12.9 |
| *later, with hurrying:* 4 ms, 20 ms | 16,700 | 13.1 |
| and a loop sleeps in a raw call, though it wakes only every 4 ms | 16,600 | 12.6 |
| 8 ms, 20 ms | 14,700 | 11.5 |
| 8 ms, 50 ms | 10,600 | 10.6 |
| 15 ms, 50 ms | 11,500 | 10.2 |

The p99 is about the sum of the two times, since threads that span kernels use up their allowance. So the slack is 6 ms where cores are to spare, for a p99 under 50 ms, and grows to 16 as timers come late.

**A wrong guess.** At first any wait that was not for another kernel counted as rest. A shell that waits for its children would then never have been in a hurry, though a `configure` is one long chain.

All kernels of the day reached their bound on the log within five seconds of each other, and the p99 of that second was 308 ms for 57. Each now starts at a random part of the bound.

The rules for slack and hurrying have changed since: see [hurrying.md](hurrying.md).
