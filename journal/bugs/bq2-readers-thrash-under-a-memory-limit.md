# bq2: under `--memory`, readers on several kernels all but stand still

**How it showed.** Three pinned forks that read their parent's 10 MiB under `--memory 16m` had not done a second's work after 30 s. 0b1bbdee took 5 s.

**Found by** a model that tested the core at 1ab65d8f.

**Cause.** Since r1, growth holds a job and starts a count at once. A count that was too high dropped all read copies, so the job fetched them again, for ever.

**Tried and undone.** The count left out what a drop would free, and a write to a copy was reported as growth, lest r1 be back for a job that reads first. The readers then ended.
But with no drops, a copy that was written and then read elsewhere counted twice, and a job that used to live was killed: [bz1](bz1-written-and-read-pages-count-twice.md), which has the repairs that were weighed. That is worse than a slow job.

**Not chosen.** A kill after some drops in a row, since it would end jobs that lived at 0b1bbdee.

**Fix.** See [di3](di3-one-rule-for-a-jobs-memory.md).

**Test.** `TestAPageCountsOnceAgainstALimit/readers`.

**Related.** The finder also saw the same program killed with nothing pinned, in both versions, presumably since a fork that the balancer moves gets pages of its own.
