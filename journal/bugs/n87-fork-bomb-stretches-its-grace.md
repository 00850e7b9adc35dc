# n87: a fork bomb outlasted `--timeout` by up to 25 seconds

**How it showed.** It ignored SIGTERM, and had some 20,000 processes. With `--timeout 2s` it ended after 7 to 28 s, and its client mostly left first, saying that the chip did not answer.

**Found by** a tester of the fix of [n81](n81-fault-eats-the-grace.md), which had caused it.

**Cause.** Only the pauses between 17 censuses counted towards the second of grace, and each census of such a job took up to a second.

**Fix.** A census's own time counts too, up to 25 µs for each thread that it finds. Such jobs then ended after 4 to 10 s. Before n81 they took 4.

**Test.** `TestACrowdDoesNotLengthenItsOwnGrace`.

**Cost.** A fault can take that much of the grace: a tenth of it from a job of 4,000 threads.
