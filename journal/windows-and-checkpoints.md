# How long a window, how often a checkpoint

## The problem
`build` on 256 replicated kernels may cost 1.3 times the CPU of one kernel with no replicas, and a kill may stall a process for 2 to 5 s.
Replay runs at the speed of execution, so the second asks for checkpoints, and the first for few.

The 32-core VM was shared with other builds throughout, at load averages of 50 to 380. Counts and shares of a profile are usable;
seconds are rough.

## The first profile
On `build` with 256 kernels, the event loops alone were 17% of the samples, and saving, Go's scheduler and its collector about 10% more.
Half of that was moving checkpoints. A run wrote 821 of them, 2.7 GB, and each byte goes to three files and over two sockets.

- **We had guessed 3 ns a byte for all of that. It was several times more,** mostly in giving fresh pages to files and buffers. Blocks are now
  compressed with S2, once, before any of it; a chunk is read straight into its frame and sent without a copy.
- **The policy weighed cost against wall time.** On a host with more work than cores that is mostly waiting, so the busier the host, the
  more checkpoints it took. Now wall time decides when one is *needed*, since that is what a replay would take, and time on a core
  decides when one is *cheap*.
- **Windows were renewed every 25 ms of wall time,** likewise. Now it is after 50 ms of work, or 150 ms at most.

| `build`, 256 kernels, under `perf`, one run each | before (`eca4704`) | after (`3aff76b`) |
|---|---|---|
| load average at the end | 97 | 187 |
| wall time | 64 s | 63 s |
| commits | 119,557 | 71,249 |
| the loops' share of the samples | 16.8% | 7.4% |
| checkpoints written | 2.7 GB (another run, at load 86) | 1.3 GB |

## Window length
A window is sized to take 100 ms and is cut half way. Shorter means more commits: two wake-ups each, on a host with no core to spare.
Longer costs three things: an heir must run the last window in full, a guest's clock is read only once a window, and the minority side
of a cut runs on to the end of one. Messages do not wait for the end, because they cut it. With 10 ms windows, a hop on a busy host was no
quicker (p50 1.9 and 2.4 ms, against 1.6 to 3.3 ms). So the length is set by the clock: more than 50 ms between readings would show.

## Checkpoint interval against stall
`build` at scale 0.3 on 64 kernels, with the longest replay allowed set three ways; two runs each, in turn, at load 240 to 380. Cheap
checkpoints are taken in all three. The replay is what was outstanding when each checkpoint was taken, which is what a kill just then
would have cost.

| allowed | host CPU, s | checkpoints | MB written | replay: median | longest |
|---|---|---|---|---|---|
| 0.25 s | 125, 89 | 832, 503 | 1,340, 886 | 0.3 s | 1.2, 0.8 s |
| 1.4 s | 93, 83 | 214, 233 | 267, 329 | 0.8, 0.9 s | 1.5, 2.0 s |
| no limit | 76, 79 | 170, 174 | 59, 76 | 0.7, 0.8 s | 7.0, 9.3 s |

With no limit a compiler is never copied: the checkpoint is taken just after it exits, when there is almost nothing to save. That is nearly
free, and its stall is the length of the longest compile. The limit is therefore set as high as the promised stall allows: 1 s and 7 ms a
kernel, so 1.2 s on 32 kernels and 2.8 s on 256.

Not tried: shipping checkpoints to only one backup until the other needs one. It would save about a third, and make the stall depend on who
wins the election.

## Half an hour of builds
16 kernels built Lua with `make -j4` 223 times in a row, on a shared host, at about commit b588e62. Sampled each minute, the instances'
memory (PSS) stayed between 1.18 and 1.67 GB and their folders between 95 and 254 MB, with no trend in either. Every executable had the same
hash, and there was no take-over. Nor was there one with 16 busy kernels held to 2 cores for a minute.
