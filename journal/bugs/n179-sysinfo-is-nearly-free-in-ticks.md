# n179: a loop of `sysinfo` hardly moved its kernel's position

**How it showed.** The test of [n135](n135-sysinfo-look-ahead-is-fooled.md) took from 13 s to many minutes for one seed of the simulator.

**Found by** that test.

**Cause.** The instructions that the kernel runs itself after a `sysinfo` were in no position. So a call that takes the host some microseconds cost a few dozen ticks, and slices and windows are measured in ticks.
In the simulator a tick is a nanosecond: a timer of 500 µs let 40,000 calls go by, and a window that runs in full millions. On a host the rate is measured, but such a loop that follows a quick one
would be given a window that an heir needs many seconds to run. That was not tried. No call starved.

**Fix.** Those instructions pay a toll, as costly ones on the core do (toll.go). The test is unchanged, and the slowest of 40 seeds now takes under 10 s. It still fails at each of the six that were tried without the fix of n135.

**Test.** The case `sysinfo` of `TestCostlyInstructionsMoveThePositionFurther`.

**Cost.** None: no clock and no decision sees the toll.
