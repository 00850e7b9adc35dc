# qa4: a new host got jobs killed within their `--memory`

**Showed** `hosts add` put the kernels of three jobs with `--memory 230m` on one host of 300. Two were killed as they grew.

**Found by** a model that tested changes of hosts at c3ad71be.

**Cause** The killer had never heard of limits.

**Fix** No job is a victim for what its limit covers. The pool goes into debt, and the host puts the excess on its disk ([who-is-killed.md](../who-is-killed.md)).

**Test** `TestPromisesAreKept/limits_that_come_to_one_host`.

**Cost** See [the design](../who-is-killed.md#what-it-costs).
