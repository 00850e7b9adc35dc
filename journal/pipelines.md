# Pipelines: batches, and where the stages run

## The problem
A wide pipeline made 0.06 of qemu-user's speed, though its stages share no memory. [The programs](experiments/pipelines) chain filters that mix each word some *rounds*. A shape is written as
stages, bytes a call, rounds and MiB. 20 rounds are about 12 instructions and 3 ns a byte.

Unless a table says otherwise, figures are single runs on 32 kernels and 4 virtual EPYC cores, with `power`. Others loaded that host fivefold at times, so trust the counts.

| what the counters and profiles showed | |
|---|---|
| A reader that had caught up was answered for each write | `12 4096 20 32` sent 38,000 to 43,000 messages, in 24,000 to 28,000 commits |
| A pipe allowed 64 KiB for each round trip, and a large write waited for its own | The cores were half idle |
| Stages that begin together stayed together | Each waits for input as it starts, so `exec` finds no rival. They then take turns of 64 KiB, and never use up a slice. `2 4096 20 256` ran for 3 s on one kernel |
| Stages that `exec` happened to part stayed apart, however little they did | `12 4096 1 32` took 1.7 to 3.2 s, and 0.7 on one kernel |
| **A byte that crosses is dear** | 17 ns on that host, in writes of 64 KiB. Two keepers take 7 of those, and the rest is a flat profile of copies, checksums, log writes and garbage |

## The roofline
A byte that crosses is an input, so it is in three logs. If that costs *c* and a stage computes for *w* a byte, stages on cores of their own make at most *w / (w + c)* of the speed of the same code with the host's pipes.
So 0.7 takes a stage of over twice *c*, or code that the translator runs faster than qemu-user does. These filters are chains of multiplications, which it does not. Lighter stages are best left together.

## What was built
| change | by itself |
|---|---|
| **A pipe that has carried much between kernels is widened** to 1 MiB, is kept by its writer, and goes in batches of a quarter of that (`wide-pipes`) | `4 4096 20 32`: 1,086 messages for 9,177, and 1.27 s for 2.36. `4 4096 100 32`: 1,885 for 13,938, and 2.19 s for 3.73. Twelve stages on four cores gained no time, since bytes and not commits fill those |
| **A stage is reviewed by its ticks for each byte,** and leaves a kernel that holds its stream up (`stages`) | Two heavy stages part in every run. With both changes `2 4096 20 64` took 1.06 s for 1.88 |
| **A slight stage stays, or goes to its writer** if that ends a crossing (the same switch) | With both: `12 4096 1 32` 1.3 to 1.7 s for 1.7 to 3.2, and `3 65536 0 512` 0.8 s for 3.2 |

A read waits for its batch for at most 3 ms, and not at all once the writer's kernel has come to rest. [An earlier try](cheaper-builds.md) went by the writer's clock, and so made replies wait.

**What a guest can see** is that a blocking write returns although its reader is more than 64 KiB behind, by at most a quarter of all that the pipe has carried. So a writer may end with 0 where Linux would have sent it SIGPIPE.
Non-blocking writes, polls and `FIONREAD` go by the size, and so does everything once a guest has asked for that. No exact design can pass 64 KiB for each round trip.

## At full size
256 kernels on 32 quiet virtual EPYC cores; three runs of each in turn, by [bench.sh](experiments/pipelines/bench.sh). Every output equalled qemu-user's. Seconds are the median, and the worst.

| shape | qemu-user 7.2 | before | after | times qemu-user's speed: before; after | thousands of messages: before; after |
|---|--:|--:|--:|--:|--:|
| `32 4096 20 8` | 0.15 | 1.55, 2.37 | 1.25, 1.48 | 0.10; 0.12 | 32; 12 |
| `32 4096 200 8` | 0.67 | 2.41, 2.96 | 1.76, 2.01 | 0.28; 0.38 | 42; 15 |
| `32 65536 200 8` | 0.75 | 2.18, 2.34 | 1.77, 2.01 | 0.34; 0.42 | 9; 7 |
| `32 4096 100 16`, compressible | 0.68 | 2.29, 2.62 | 1.57, 1.66 | 0.30; 0.43 | 72; 19 |
| `12 4096 1 32` | 0.14 | 2.87, 3.62 | 1.58, 1.64 | 0.05; 0.09 | 41; 5 |
| `12 4096 20 32` | 0.34 | 3.24, 3.68 | 2.22, 2.30 | 0.10; 0.15 | 40; 7 |
| `12 65536 20 32` | 0.30 | 2.34, 2.60 | 2.07, 2.20 | 0.13; 0.15 | 10; 5 |
| `12 4096 200 16` | 1.19 | 2.92, 2.97 | 1.72, 1.82 | 0.41; 0.69 | 26; 5 |
| `4 4096 100 32` | 1.00 | 2.77, 2.88 | 1.48, 1.53 | 0.36; 0.68 | 13; 2 |

**So 0.7 is about reached by a few heavy stages, and missed by a wide pipeline.** Three of those shapes now level off at 160 to 200 MB/s of crossings for the whole chip, with most cores idle. Written three times,
that may be all that the disk takes; we did not look. The two switches were not timed apart there. Twelve of Debian's tools on 3 million numbers took 2.4 to 2.9 s on the four cores, for 3.9 to 5.1.
Their output was the same with instances killed. That gain is the batches': `stages` counted no use in those runs, and neither switch did in a small `workday`.

Threads were only measured, 32 of [habits/threads.c](experiments/habits/threads.c): the stencil made 0.37 to 0.51 of qemu-user's speed, the matrix product 0.48 to 1.17, and the table 0.12 to 0.14.

## Wide pipes were taken out
They gave a wrong answer, and their model had been loosened to allow it: in `writer | head -c N` the writer could end with 0 where Linux always kills it, so `set -o pipefail` passed a script that fails there.
The model is as it was, and `long_stream_kills_a_writer_that_is_too_far_ahead` in [flow.c](../guest/tests/flow.c) holds a pipe to its size. [The patch](experiments/pipelines/wide-pipes.patch) has the code. The figures above are with it, and [today's](builds-against-qemu.md#pipelines-with-pipes-of-linuxs-size) are lower.

| s and thousands of messages; 32 kernels on 3 cores, two runs | qemu-user | wide | batches within 64 KiB | neither, as now |
|---|--:|--:|--:|--:|
| `3 4096 20 32` | 0.21 | 1.24, 1.54; 1.1 | 2.50, 1.71; 8.8, 6.4 | 1.26, 1.72; 4.3, 8.9 |
| `3 4096 100 16` | 0.45 | 0.90, 1.02; 0.9 | 1.51, 1.42; 4.5 | 1.26, 1.32; 4.5 |
| `3 65536 100 16` | 0.45 | 0.95, 1.21; 0.6 | 1.04, 1.13; 1.1 | 1.24, 1.16; 1.1 |
| `12 4096 1 16` | 0.18 | 1.74, 2.33; 4.4 | 2.32, 2.45; 16 | 2.10, 2.31; 16 |

Batches that keep to the size are exact, and saved no message, so they went too. One more exact design was only reasoned: let the writer run ahead, and hold back all else that it does until its reader has caught up.
But it must then be undone if the reader closes, with its stores and whatever it has read meanwhile. That is a rollback of a guest, which the chip has nowhere else.

## What lost
| tried | result |
|---|---|
| A width of 128, 256 or 512 KiB | `4 4096 50 32` took 2.31, 2.11 and 1.79 s, against 1.52 with 1 MiB and 2.42 before |
| A sixth of the checkpoints that a stream causes | CPU 6.0 and 6.4 s for 6.5 and 5.9. We had guessed that a megabyte of pipe in each made them dear |
| Ten times the garbage between collections | 8.2 and 8.3 s for 6.5 and 7.9 |
| Every slight stage goes to its writer | A group of ten drained through another kernel one by one: 35 to 59 moves, for 1 to 10 now |
| Only readers can be slight | The source fled from its reader, which followed: 29 moves for three stages |
| Leaving the bytes out of the receiver's log, since the sender could make them again | Not built. The receiver's replay would depend on the sender's checkpoints |

## What is left
- The cost of a logged byte. Threads that share little pay it too, for each page that they fetch.
- At full size `12 4096 1 32` still makes 37 moves, and is slower than on one kernel. We do not know what parts it.
- On a host with fewer cores than stages, middling stages are parted although the host would do better with them together. `12 4096 20 16` is level with what it was.
- A group of slight stages does not join the next group, a stage with threads is not reviewed, and sockets were never widened.
- A pipe on one kernel costs 7 to 8 µs for each 4 KiB written and read, a quarter of it for garbage. It has no quick path.
