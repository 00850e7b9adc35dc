# n261: an `fstat` of stdin that met a signal gave an old size

**How it showed.** The host appended to the file that was a job's stdin. An `fstat` or `SEEK_END` during which a timer fired then succeeded with the size from before, though the client was there and well.

**Found by** an attack on the fix of [n253](n253-size-of-stdin-is-stale.md).

**Cause.** Any interruption ended the wait for the client's answer at once, with the last size that was known.

**Fix.** An interrupted call waits on for the answer, as Linux's `fstat` waits for a disk, for up to five seconds. The bound is there so that a client which is stopped cannot keep a process from being killed.

**Test.** `TestAJobSeesItsStdinGrowAndShrink` has a case with a timer.

**Cost.** A signal, a kill or a revoke waits for the round trip, or for five seconds if the client is stopped: `rookery kill` then ends such a process with 137, not 143. After those five, or with no client, the call still gives the last size that was known: nobody can tell it a better one. The call's checkpoint has one more field.

**Second fix.** After the five seconds the call now lets the signal in and begins again, so a stopped client no longer causes an old size (`TestASignalDoesNotMakeTheSizeOfStdinStale`).

**Still open.** [test/open/n261](../../test/open/n261-absent-client-leaves-an-old-size) shows the old size with no client. Only a client can see the file.
To wait for one instead would hold up every detached job that so much as looks at its stdin. [No design avoids both](../standard-streams.md#what-no-design-avoids).

An independent attack measured stdin from four threads under a fast timer, beside an exec and with a client that was stopped for a while, and found nothing.
