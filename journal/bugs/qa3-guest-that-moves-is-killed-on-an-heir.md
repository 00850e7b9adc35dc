# qa3: on an heir, a guest was killed as it moved to another core

**Showed** A guest of 250 MiB that never grew went to the other core of its host, which had inherited one of 150, and got 137.

**Found by** a model that tested changes of hosts at c3ad71be.

**Cause** Its assurance was a field of one kernel's address space, and stayed behind.

**Fix** The promise is the job's, and holds anywhere in the present pool ([who-is-killed.md](../who-is-killed.md)).

**Test** `TestPromisesAreKept/a_move_within_an_heir`, `TestWhatFittedLives`.

**Cost** See [the design](../who-is-killed.md#what-it-costs).
