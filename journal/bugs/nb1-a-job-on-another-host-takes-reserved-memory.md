# nb1: a job was killed within its `--memory` for another's workers

**Showed** A job held 530 MiB of its 570, on a host of 630. Two workers of another host's job came there, and the first was killed.

**Found by** a model that tested the queue and limits on memory.

**Cause** The victim was the largest job, whatever had been set aside.

**Fix** No job is a victim for what its limit covers, and what another host has set aside counts against nobody here ([who-is-killed.md](../who-is-killed.md)).

**Test** `TestPromisesAreKept/a_job_with_a_limit_on_another_host` and `the_same_beside_one_with_none`.

**Cost** See [the design](../who-is-killed.md#what-it-costs).
