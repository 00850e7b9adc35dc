# The time that the tests take

`./test.sh` took 26 minutes on 32 cores, and kept about six of them busy. Its steps ran one after another: 7 minutes for the packages, 10 for the race detector, and the rest for real chips.
No test's seeds, limits or workload were changed to shorten it.

| where the time went | what was done |
|---|---|
| The simulator's tests ran one at a time, most with their seeds in a row: 4 minutes of CPU, and over 20 under the race detector | They run side by side. Each has a clock of its own, so no result depends on that |
| Side by side under the race detector they took 33 minutes of CPU, and 300 s on 16 busy cores | Each has a process of its own there: 15 minutes, and 116 s, in one run each |
| Each of the kernel's tests filled the cores, and then waited for its slowest seed | They run side by side too, and share one place for each core, which bounds the memory |
| One planted bug took 3 minutes of CPU to show by chance, on two cores | It has a test that is aimed at it |
| Linters, packages, the race detector, and making the Debian image waited for each other | From 8 cores up they run at once. What is simulated runs at the lowest priority, so tests that wait by the real clock come first |

**The tests on real chips still run alone, in the same groups.** They leave most cores idle, and running the groups at once would save some minutes. But many wait for a take-over or judge by a limit in
real time, and a crowded host would make them other tests. Only those that start no chip were moved out.

Leaving the simulator out of the race detector would also have saved time, since it has one goroutine. It was kept: chips that run side by side share `replica`'s pools of buffers.

`./test.sh quick` gives the two simulators two seeds a test, and starts no whole chip. It took 85 s on 8 cores, with Go's cache warm. Nearly all of that is `internal/instance`, which waits by the real clock.

## Lanes

By d59d5dab it took 19 minutes again, and the aim was 10. This replaces the decision above, that real chips run alone.
Every figure here is from one run on 32 cores that other work kept at a load of 60 to 300, so times are too long, perhaps twice.

| where the time went | what was done |
|---|---|
| About 25 tests of `./test` are not parallel, and each stopped all others. The longest: `TestWorkloads` 239 s, `TestKillAtEveryRealStep` 198 s, `TestGuests` 93 s | Groups of tests are processes, which lanes of eight cores take from one list. Such a test still has its cores to itself |
| The other 350 ran twelve at once, and mostly waited | They are dealt into a group for each lane, of which six run at once. On two cores it has always been one for each core |
| The race detector waited for the packages in real time, and `instance` takes two minutes in each | They run at once |
| The chips waited for the simulations, of which `internal/kernel` alone takes over 3,100 s of CPU | The simulations run under SCHED_IDLE, beside the lanes |
| Tests of spreading, Go's tests of its clock, and `TestGCCTorture`, which takes a sample below 16 cores | They run last, in lanes of sixteen, once the simulations have ended |

**Wrong guesses.**
- That the kernel's simulations take 400 s of CPU, as they do on one core. Their seeds grow with the cores, so more cores do not shorten them. A lane of their own would have, but only by dropping seeds.
- That only a few long threads of the simulations are left after two minutes. They fill every core for much longer, which is why they are now idle and not just nice: a guest's thread is nice too.
- That the work is mostly waiting. The first run in lanes, with an empty cache of Go's, took 283 minutes of CPU, which is 8.8 minutes of 32 cores. No order of the tests can go below that.

Processes that run at once could choose the same port, which is free while a host is down. So a test also holds the UDP port of that number.

In the second run, at a load of 230 to 365, three of the four dealt groups took 222 to 272 s. The fourth took 634 s, of which `TestBuildsComeOutAsOnLinux` spanned 582 (170 in the first run), so that is now a group of its own.
In that run an idle search for a planted bug got so little time that it met its limit of ten minutes. The limit stays, and those searches now run at the usual priority. `internal/kernel` took over 4,300 s of CPU.

## Narrow processes

With folders, volumes and five seats it took 766 to 856 s on 32 quiet cores. In the run of 766 s, no chip started for 211 s, the lanes took about 330, the last two simulations ran on for 80, and the wide groups took 134.
The figures below are single runs at a load of 40 to 110, so they count CPU and not time. Each step now prints its own.

| step | s of CPU |
|---|--:|
| `internal/kernel`, from 590 s for an eighth of its seeds | about 4,000 |
| `TestWorkloads`, with all 32 cores | 2,980 |
| the simulator under the race detector, from 280 s without and a factor of 8 in two tests | about 2,200 |
| packages in real time, with and without the race detector | 1,470 |
| the simulator | 660 |
| the models | 480 |
| `TestKillAtEveryRealStep`, which takes 120 s | 260 |
| a build of the tree | 100 |

| what was done | what it gained by itself |
|---|---|
| The simulator has a heap that does not allocate, its files grow by doubling, and the toy machine reuses its pages. A seed gives the same run | 7% in four tests of the kernel, 5% in the simulator's |
| `GOGC=400` for simulations | 14 to 17%. 1600 gained at most 7% more, for two or three times the memory. Under the race detector it gains nothing |
| Each simulation has a process of four threads, from one queue that begins with the heaviest | 22% against one process of 32 threads, in two tests. With the two above, the simulator's user time went from 645 s to 361 |
| The kernel's tests run their cases side by side. Each case had waited for its slowest seed, and for its turn behind all other tests | `TestCommunication` had spanned 508 s, for about 130 s of CPU. The gain was not measured |
| The packages in real time are two groups of the lanes, and the tests of `instance` and `jit` have a process each | The chips need not wait for those 200 s |
| A lane runs eight parallel tests at once, and not six. The workload `threads` went to the shorter wide group | not measured |

The whole then took 639 s, for 750, with an audit beside its first minutes. The simulations ended at 530 s. The last 109 are the two groups that need the whole machine.

**Not done.** Huge pages for Go's heap gained 6% in one wide process, which narrow ones replace. Fewer seeds under the race detector would save up to 70 s of the whole machine, but they are a fault test's.

**Wrong guesses.** That builds were a large part: the tree is built in about eight ways, but each takes only 100 s of CPU. That the kernel's simulations had a hot spot: the interpreter has 22%, and no test has more than a seventh of that.
