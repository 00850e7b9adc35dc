# ar3: on one machine, `give-up` hung if a chunk had no good copy

**How it showed.** One chunk was damaged on all three seats. `give-up` and `up` printed nothing, and never returned.

**Found by** a model that tested the operator's tools at 6d5399bb. 0.2.0 has it too.

**Cause.** Both wait until the chip is ready or refuses. A seat that lacks a chunk does neither.

**Fix.** On one machine that wait ends once all instances answer, some have lacked the same things for ten seconds, and a kernel has no majority of good disks (`chip/stuck.go`). The chip stays up, since its other files can be used.

**Not chosen.** A deadline for `up` within `give-up`, which would take a slow start for a loss.

**A failed attempt.** The first fix watched only the instances that had never been up, and passed with a chunk that was removed. Damage is found later, so the original case still hung. The test has both.

**Tests.** `TestAChipThatHasLostAChunkCanBeGivenUp`.

**Cost.** Ten seconds before `give-up` asks.
