# nb2: an idle job kept its peak set aside, and a pipeline hung

**Showed** A job worked in 400 MiB, freed them, and waited for its pipe. The job that was to read that stopped at 180 MiB for good, on a chip of 620.

**Found by** a model that tested the queue and limits on memory.

**Cause** A job became dormant with its peak, and was never looked at again.

**Fix** An idle job keeps what it uses, and dormant ones are reminded like any other. Such a job may want its peak again while the other waits for it. So when all that have memory are idle or parked, the first that is parked gets its whole limit, as a debt. Not while one computes: two long builds that do not fit should take turns, and not share the disk.

**Test** `TestIdleJobsHoldUpNobody`.

**Cost** Idle jobs that wake can together hold more than the pool, on the disk.
