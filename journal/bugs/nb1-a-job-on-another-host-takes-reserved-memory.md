# nb1: a job was killed within its `--memory` for another's workers

**Showed** A job held 530 MiB of its 570, on a host of 630. Two workers of another host's job came there, and the first was killed.

**Found by** a model that tested the queue and limits on memory.

**Cause** The victim was the largest job, whatever had been set aside.

**Fix** No job is a victim for what its limit covers, and what another host has set aside counts against nobody here ([who-is-killed.md](../who-is-killed.md)).
The balancer also takes such a job to another host only while as much as its limit is set aside for nobody there, or the two could wait for each other on a host with no disk.

**Test** `TestPromisesAreKept/a_job_with_a_limit_on_another_host` and `the_same_beside_one_with_none`, and `TestWorkersKeepOutOfWhatOthersArePromised`.

**Cost** For a job with a limit, each move to another host than its anchor's costs a round trip within that host. See [the design](../who-is-killed.md#what-it-costs).
