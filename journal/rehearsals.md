# Finding a replay that differs, with no fault

**The problem.** [sa14](bugs/sa14-a-replay-sees-other-holes.md) passed 19,000 tests. The simulator saves and loads kernels at random, but its directories are small. Real chips have large ones, but replay only after a fault,
and a fault must come within seconds of the work that would differ.

| option | outcome |
|---|---|
| A second machine beside each kernel, loaded at each checkpoint and fed the same windows | Not built. It must stand in for six optional interfaces of a machine, and is a second way to replay that could itself be wrong |
| Kill an instance after each checkpoint | Not built. It tests only the stretches that it happens to hit, and changes what the test sees |
| **Replay each stretch of the log just before it is dropped** | Built, in 30 lines, on what `rookery replay` and `salvage` use. Every committed window is run again from the checkpoint before it, and a difference leaves the usual bundle |

The replay blocks the instance's loop, which is why it is only for tests. With a checkpoint every 100 ms, the test of 36,000 files took 305 s on two crowded cores, since each rehearsal loads the whole gateway. It uses one a second.

## A clean stop
`down` left each log to be replayed, so a plain `down` and `up` was enough to meet the bug. Now each leader first takes no more mail, proposes a window of no length, and saves that. The caller's connection holds the rest, so an interrupted `down` ends it.

A checkpoint needs a commit, and on one host a flush. So it cannot be taken when an instance gets SIGTERM, as the others are stopping too, and has to be a step of its own. It is skipped unless all instances are up.

| idle chip, at a load of 100 on 32 cores, two runs each | `down` before | after |
|---|---|---|
| 8 kernels | 0.04 and 0.14 s | 0.12 and 0.25 s |
| 256 kernels | 0.35 and 0.38 s | 1.2 and 2.1 s |
