# A record is what the client was told

## The problem
Each variant of a chip was a new run: about 35 s for a build of Lua. The runs also differ in their placement, which blurs a small change.

## What to keep
| option | why not, or why |
|---|---|
| the kernels' logs | They replay exactly, but take as long as the run, and only the same build reads them |
| the model's script | It is smaller, but has the chip's costs in it, and any mending of the model would miss old records |
| **the events and samples** | `--report` and `rookery model` are then one model, and a test wants their reports equal |

Counts of instructions are left out, since the run's own report has what they add up to. That also keeps the numbers of operations, which change, out of the format. Data that calls read or wrote is left out too.

Package codec is faster than gob and safe against any bytes, but has no names of fields, so no later release could read it. Gob is not hardened, so each frame has a checksum, which counts in its number, and all are checked before any is decoded.
A file that was made to have right checksums can still make the reader allocate far more than its size.

A record cannot know what the job would have done on other cores. So a chip that lacks an extension which the job used, or its length of vectors, is refused, and the threads stay as many as they were.

## What it costs
Seconds of CPU, on two cores of an EPYC that others kept at a load of over 200. Each is one run, on a new chip, whose translations are cold.

| job | plain | recorded | the record | `model`, for one chip | of the recorded run |
|---|---|---|---|---|---|
| 8 files of Lua by `make -j8`: 22.6 billion instructions | 21 | 166 | 19 MB | 1.2 on a mesh of 8 `x60`; 2.1 with `x100` too; 0.4 with no model | 1% |
| 1,024 CoreMarks of 30 iterations: 11.0 billion | 10 | 35 | 4 MB | 1.9 on a mesh of 1,024 `x60` | 5% |
| the tutorial's 12,800 unmaps on 64 kernels | | 3.3, by the clock | under 1 MB | 0.35; about 2 by the clock with broadcasts | about 6%; over half |

So the goal of a tenth is met, but for broadcasts, where the model must send 160 times the messages that the run did. Against the plain run the CoreMarks' model takes 18%.

ZSim is quoted at 1,500 million instructions a second on 16 host cores, which is 94 for each, and the goal was twice that. It was not run here.
`model` alone does 5,700 to 18,000 million for each second of CPU. With the recording counted in, the CoreMarks come to 300 million, and **the compiles to 135, which misses it.**
Their cost is that of exact counts and of translating the compiler again with them: `--report` with no samples took 132 s. Only `--record`, and a chip whose cores have a model, pay for samples.

### Measured again, on a quieter host
The same EPYC at a load of 60 to 90, on three cores, with seconds of CPU. The first run of each has cold translations.

| job | plain | recorded | `model`, a mesh of 8 `x60` | million instructions for each second, recording included |
|---|---|---|---|---|
| 8 files of Lua by `make -j8`: 24.1 billion instructions | 21, 12 | 105, 92, 100 | 1.45 | 227, 259, 237 |
| 3 of them: 7.2 billion | | 38, 34, 32, 33 | not timed | about 185, 210, 220, 215 |

So the compiles pass twice ZSim's 94 by a fifth or more, and a short job on a cold chip only just fails to. No code had changed: the miss above was the host's load.
The roofline is the plain run, at about 2,000 million. What stands between, by `perf` on the three files:

| share | what |
|---|---|
| 27% | translated code, about half of it the routine that logs each block |
| 21% | adding the log to the job's counts, four fifths of it two cache misses for each block |
| about 22% | interpreting and tracing the samples |
| 13% | the host's kernel |

**Fetching 32 blocks' slots ahead** ([the patch](experiments/overlapped-block-counts.patch)) took the second row to about 15%, but the runs took 26, 36 and 35 s against 34, 32 and 33, so it was not kept.
The design that would remove the first two rows is a counter for each block beside its translation, read only when the job ends or saves. It makes the translator's caches a part of what a checkpoint must drain, and was not built.

The tutorial's storm takes 0.29 s to model with unmaps to holders, and 3.2 s with broadcasts, against 6.4 s for its run: **a half, where the goal is a tenth.** Of that, 60% is `calendar.book`.
Its 1.65 million messages make about seven bookings each in each of two to six playings. A tenth would leave under 25 ns for a booking with all else, so it needs broadcasts booked as a whole, by link.
[That was built](modelled-fabric.md#a-broadcast-as-a-whole), and the storm now takes 7 to 9%.
