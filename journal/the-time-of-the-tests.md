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
