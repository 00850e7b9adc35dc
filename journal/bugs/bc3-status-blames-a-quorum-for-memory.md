# bc3: `status` blamed a quorum when no host had the memory to stand in

**How it showed.** Three hosts of 512 MiB each had a guest of 270, and one instance was killed. `status` said "waits for a quorum of its log", though two seats of three were up.

**Found by** a model that checked the fix of K53. 0.2.0 has it too.

**Cause.** A window counts as in flight until the machine is given it. A leader with no room has no machine, so its first window seemed overdue long after its commit.

**Fix.** Seats are named only while the last window is really yet to commit (`replica/wait.go`).

**Test.** `TestAStandInNeedsRoom`.

**Cost.** None.
