# nb5: the queue set aside more than guests could have

**Showed** Of six jobs with `--memory 300m` that used 280, on a chip of 620, five were killed.

**Found by** a model that tested the queue and limits on memory.

**Cause** Kernels keep margins for page faults, so an eighth of a pool was out of any guest's reach.

**Fix** A kill goes by what is held. Margins become a debt, which no page backs ([who-is-killed.md](../who-is-killed.md)).

**Test** `TestPromisesAreKept/limits_that_fill_a_pool`.

**Cost** A hog now gets the whole pool before it is killed, and up to a margin more on each kernel. That is about 70% of `--host-memory`, where it was 55%.
