# lf1: on a part of a crowded machine, a paused keeper stopped all output for seconds

**How it showed.** Eight kernels had two cores, and 160 threads wanted the machine's others. With one keeper paused, output stopped for 1.6 to 2.1 s, where 09feb632 has 0.1.

**Found by** a model that tested the changes to recovery, at 76c54402. It came with [the rule for overload](../an-overloaded-chip-is-only-slow.md), and was never released.

**Cause.** Linux counts runnable threads only for the whole machine. While the chip's own guests kept its two cores busy, all were taken to be there, and a flush's waits grew with them.

**Fix.** Those waits grow so that the chip's own work cannot feed on itself. So they count no more threads than the chip's own could be: two for each kernel.

**Test.** `TestAFlushAllowsOnlyForACrowdThatCouldBeTheChipsOwn`.

**Left.** A chip with many kernels for each core still counts others' threads, up to that bound.
