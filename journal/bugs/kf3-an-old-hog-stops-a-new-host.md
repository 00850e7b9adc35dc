# kf3: an old hog stops a new host (open)

**How it showed.** A job began, `hosts add` gave a host with no disk for pages one kernel of each of three others, and the job then forked without end there. It stopped at 402 MiB and was not killed, and a new job of 3 MiB waited. 0.4.0 kills it. [The reproducer](../../test/open/kf3-an-old-hog-stops-a-new-host-for-good).

**Found by** a model that tested the rules of [who is killed](../who-is-killed.md).

**Cause.** `PromiseTo` gives the old cohort the sum of the three pools, 900 MiB on a host of 512. The brake stops it first, and holds back every cohort alike.

**Not mended.** These were weighed by reading, and none was built:

| option | why not |
|---|---|
| Hold a job to the largest old pool | One with a large worker on each of two old hosts would die of the change, which is worse than a wait that `status` names |
| Hold it to that on each kernel | The same, once both workers come to one kernel. And a hog that spreads escapes |
| Count only the old pools in which the job has run | It is sound, but each kernel must remember the jobs that have left it, and a hog that spreads escapes |
| Keep some of the brake's eighth for the present cohort | Only jobs of a few MiB would run, and the hog would stay. A second eighth does not fit: the brake already stops a host of 512 MiB at up to 486 |

The rule as first drawn would end it: a cohort is judged in each old pool, and moves are checked against those.
