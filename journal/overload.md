# More than the chip can carry

Offered twice what it can carry, the chip should slow every process alike, in bounded memory and with no take-over. The last two hold. **The first is missed.**
We built two designs for it and kept neither: one changes nothing, and the other evens most of the arrears out by making everybody late.

## The problem
We offered a quarter of the day's processes 2 million changes a second for 90 s, on 8 cores that made 1.56 million. There was no take-over, and the machine's memory in use went from 5.6 GB after 25 s to 6.4 GB at the end.
But half of the last calls were at most 30 ms late, a tenth 48 s or more, and the worst 79 s. Threads get equal shares of a core, as on Linux, so those that want little
get all of it. None was starved, and the slowest made an eighth of its offer.

A kernel does not know what a thread was offered. But of one that sleeps to absolute deadlines, it knows how far behind it is.

## The designs
All are in d8c0968, chosen by `-ldflags "-X rookery/internal/kernel/sched.Mode=hold"`, and 610ca61 removes them.

- **Earliest deadline first** (`edf`). Of a job's threads that have just woken, the one that has gone longest without rest runs first.
- **Holding back** (`hold`). Twice a second a kernel finds each job's fourth worst straggler. No absolute sleep of that job then ends more than half a second less late than that one is.
  So one late thread delays nobody, and no job delays another. `two` goes by the second worst.
- **Holding back only under overload** (`gated`, `gated8`). The delay grows only while the kernel's timers go off 15 ms late, which is more than any slack, or 8 ms late. Otherwise it shrinks.

## The figures
`bench day --kernels 32 --scale 0.125`, with rates given as at full size. Four chips ran side by side, each on 4 cores of its own, and changed places for each of three runs.
Throughput is the calls that were timed in a second, over the last two thirds of the offer; a chip that kept up timed about 7,300. Arrears are those of the calls in the last 2 s, as the median of the three runs.
They count the calls that were made, of which a straggler makes fewer than its share. No run had a take-over.

8 million for 15 s, about 1.4 times what was made:

| design | throughput | behind, s: p10 | p50 | p90 | p99 | worst |
|---|---|---|---|---|---|---|
| as it is | 5,516, 6,178, 5,098 | 0.005 | 0.06 | 7.2 | 11.1 | 12.8 |
| `edf` | 4,788, 5,930, 5,633 | 0.006 | 0.06 | 6.0 | 10.9 | 12.9 |
| `hold` | 4,719, 5,553, 4,754 | 3.2 | 4.1 | 5.7 | 9.8 | 11.6 |
| `two` | 4,450, 5,219, 4,486 | 4.6 | 5.1 | 5.9 | 9.0 | 10.1 |

10 million for 18 s, about 1.5 times, with two other jobs for 14 s of it. One sleeps to a deadline every 10 ms, and one compiles a small file in four loops, which on an idle chip it did 165 times.

| design | throughput | behind, s: p10 | p50 | p90 | p99 | worst | the sleeper's p99, ms | compiles |
|---|---|---|---|---|---|---|---|---|
| as it is | 5,115, 5,364, 4,933 | 0.006 | 0.05 | 11.2 | 14.8 | 16.4 | 153, 107, 176 | 4, 11, 5 |
| `hold` | 4,605, 3,861, 3,665 | 6.6 | 7.6 | 9.9 | 14.1 | 14.7 | 177, 109, 189 | 16, 9, 12 |
| `gated` | 4,848, 4,149, 4,145 | 0.018 | 1.1 | 11.9 | 15.2 | 16.7 | 123, 108, 275 | 4, 4, 4 |
| `gated8` | 4,253, 4,041, 4,527 | 2.5 | 5.2 | 11.7 | 15.0 | 16.4 | 149, 259, 159 | 7, 5, 7 |

About twice, at 12 million for 15 s, ran only on cores that other work shared. As it is, p10, p50, p90 and the worst were 0.07, 0.6, 7.6, 14.3 s and 0.01, 0.1, 9.6, 13.9 s. With `hold` they were 6.1, 6.8, 9.6, 12.7 s and 5.1, 5.6, 6.9, 12.1 s.
There `hold` had the higher throughput, 3,386 and 4,428 against 2,749 and 4,288, but it also happened to get more of the cores.
At 4 million, which the chip carries, `hold` made the whole offer at the same cost: 5.3 and 5.4 µs a change, against 5.5.

## Why none stays
**Order does nothing.** What is short is the host's cores, not the kernel's one. We take it that a window runs all that have woken, in whatever order, and that a straggler then waits for another kernel's answer.

**Holding back levels down.** Four calls in five end up within a few seconds of each other, and the compiler beside them got more done in two runs of three. But the median call is 4 to 8 s late where it was 60 ms,
the worst gains only a tenth, and on quiet cores throughput falls by 7 to 28%. We had guessed that the stragglers would get what the others gave up. But the busiest thread must make about a thousand round trips
a second, one after another, and by our estimate even half of that needs trips of 2 ms. The threads that are held still fill the host, where [even a hurried kernel keeps some slack](../internal/replication/cores/slack.go).

**And it is wrong on a chip that keeps up.** On an idle chip we ran a program with four threads that wait 25 ms in each period of 10 ms, and a fifth that only ticks. With `hold` its ticks were up to 3 s late after 6 s, against 28 ms.
A watchdog would be, too. The gates cure that (9 and 3 ms), but then most of the evening out goes, the worst gain nothing, and throughput still falls by 5 to 25%. A kernel can hardly tell overload from slack, which makes its timers up to 13 ms late by design.

Not built: the instance knows when the host is overloaded, and could say so in each log entry. That would be an exact gate, and so at best `hold`'s figures.
To help the worst, their round trips must stay short on a full host. Hurrying only the few that are furthest behind, and with no slack, is what we would try next.
