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
- The cost of a logged byte. Threads that share little meet the same one, since each page that they fetch is logged.
- On a host with fewer cores than stages, middling stages are parted although the host would do better with them together. `12 4096 20 16` is level with what it was.
- A group of slight stages does not join the next group, a stage with threads is not reviewed, and sockets are not widened.
- A pipe on one kernel costs 6 µs for each 4 KiB written and read, a third of it for garbage. It has no quick path.
