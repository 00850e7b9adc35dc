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
