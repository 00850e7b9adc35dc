# Reports of long jobs, and what they executed

## The problem
`--report` kept every event, at 250 bytes each, and gave up at ten million. It said so only when the job had ended. And it knew nothing of instructions but their number.

## The script is played in parts
| option | |
|---|---|
| spill the events and the steps to the disk | not built. It is exact, but the disk grows with the job, and the modelling comes all at the end |
| play each step as it comes | not built. A thread that waits for an hour has no next step meanwhile, so all others would pile up behind it. And a sleep is known to have been a wait only afterwards |
| parts, with a barrier between them | not built. Each barrier would bring back the host's idea of which threads were abreast |
| **parts, and each thread goes on from its own time** | chosen |

A part is 131,072 events. A core is free from when it last ran, so the gaps before that are lost, and a mark of an earlier part is taken to be the last of its tally. Both err on the long side. The same events of cargo,
230,000 of them, in two runs:

| events in a part | all | 131,072 | 20,000 | 3,000 |
|---|---|---|---|---|
| modelled seconds | 16.32; 16.77 | 16.32; 16.77 | 16.71; 17.09 | 17.28; 17.18 |

The test of soundness plays the script in up to 16 ways, and which are wanted is known only at the end. So each earlier part is played in all that differ in a doubt that has come up, side by side.

What outlives a part is kept in maps that forget: no call says when a pipe's last descriptor closes. A thread that works until it is killed is doubted only for its last part.

Bounding the client was not enough. Channels never push back, so a client that was slower than 256 kernels would have left their events in the anchor's outbox. Now a kernel asks for a receipt every 2,048
events, and its threads wait while it lacks two.

## Samples
Counting in generated code would be exact, but needs a second translation of every file, and a change to every emitter. It was not built. A sample needs only a budget.

**A wrong guess:** that a burst of 256 interpreted instructions would forget where it had begun. The core stops only after a backward branch or an indirect jump. With a leaf of 300 instructions called from a loop of 200,
a sample from the later half of the burst gave the leaf 70% for its 60%. Now the instruction is drawn first, the core is stopped early by twice what it has lately overrun, and the interpreter goes the rest of the way.

The client cannot name the functions of a program that the job has built in `/tmp`, or has built twice. So the kernel sends the symbols of a written file when a sample first falls in it. The line that tells of a crash reads them by the same code.

## What it costs
Four `dd`s made 32 million calls in 64 s. The client's live heap stayed between 60 and 100 MB, and its resident size below 230 MB.

Lua's objects with `make -j32` on 32 kernels, in turn, on 16 shared processors at a load of 55:

| | wall seconds | CPU seconds |
|---|---|---|
| before this change | 6.8, 7.9, 4.8 | 37, 28, 19 |
| no flag | 4.7, 6.5, 4.6 | 22, 26, 20 |
| `--profile` | 6.6, 6.9, 5.6 | 27, 35, 24 |
| `--report`, which is in [lockstep](lockstep.md) | 13.0, 10.6, 13.2 | 38, 34, 38 |

That cannot resolve 2%, but a profile can. Of 61,000 samples of `build` at scale 0.2 with no flag, 177 were anywhere in the functions that test for an observer, a quantum or a watchpoint.
