# bf1: a `give-up` that was run again at once failed

**Found by** a model that tested the operator's tools at 8e51c2cd.

**Showed** The first was killed while the hosts founded the new chip. The second ended with 125, and offered to move `given-up` away.

**Cause** The hosts go on by themselves, and until all have met the state folder has no chip to open.

**Fix** If `--into` has the plan for a chip on hosts, the command waits for that chip as the first run would have, and says so.

**Test** `TestAGiveUpThatIsRunAgainWaitsForTheHostsToFound`.

**Cost** None.
