# n81: a fault took make's second to clean up, and a half-made output was kept

**How it showed.** `--timeout` ended a build while make's instance was stopped for two seconds. The half-written target was copied back, and the next make kept it, with status 0.

**Found by** the audit.

**Cause.** The second between SIGTERM and SIGKILL ran by the anchor's clock, whether or not make's kernel could run. This was left of [e16](e16-timeout-keeps-a-half-made-output.md).

**Fix.** Only the pauses between two censuses of the job count, and a census has no end while one of its kernels does not run.

**Test.** `TestAFaultTakesNothingOfTheTimeToCleanUp`.

**Cost.** A stop takes up to about twenty rounds of messages more (but see [n87](n87-fork-bomb-stretches-its-grace.md)). While one of a job's kernels is blocked, none of its processes gets SIGKILL, and only the first one's group gets SIGTERM.
