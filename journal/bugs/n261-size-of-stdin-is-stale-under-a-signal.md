# n261: an `fstat` of stdin that met a signal gave an old size

**How it showed.** The host appended to the file that was a job's stdin. An `fstat` or `SEEK_END` during which a timer fired then succeeded with the size from before, though the client was there and well.

**Found by** an attack on the fix of [n253](n253-size-of-stdin-is-stale.md).

**Cause.** Any interruption ended the wait for the client's answer at once, with the last size that was known.

**Fix.** An interrupted call waits on for the answer, as Linux's `fstat` waits for a disk, for up to five seconds. The bound is there so that a client which is stopped cannot keep a process from being killed.

**Test.** `TestAJobSeesItsStdinGrowAndShrink` has a case with a timer.

**Cost.** A signal, a kill or a revoke waits for the round trip, or for five seconds if the client is stopped: `rookery kill` then ends such a process with 137, not 143. After those five, or with no client, the call still gives the last size that was known: nobody can tell it a better one. The call's checkpoint has one more field.

**Second fix.** After the five seconds the call now lets the signal in and begins again, so a stopped client no longer causes an old size (`TestASignalDoesNotMakeTheSizeOfStdinStale`).

**Third fix.** With no client `fstat`, `mmap` and a read at the end now wait for one, as `SEEK_END` did (`TestALookAtTheEndOfStdinWaitsForAClient`). So a detached Python whose stdin is a file is `blocked` until `attach`. That was once thought worse than an old size:

To wait for one was built. `stat -` then stayed `blocked`, while detached runs of make with gcc, perl, git and tar finished. But Python calls `fstat` on stdin as it starts, as `strace` showed on the host,
so any build that uses it would stop when detached from a `while read` loop. So only `SEEK_END` now waits (`TestASeekToTheEndOfStdinWaitsForAClient`), and the rest was undone. [No design avoids both](../standard-streams.md#what-no-design-avoids).
A status of 125 from `attach` was weighed, and not built. An `attach` that lacks the file cannot tell whether the size was old, so every detached Python would fail.
One that has it cannot tell whether the job used the size: `cat` asks too, and the manual promises that it goes on in a file that has grown.

An independent attack measured stdin from four threads under a fast timer, beside an exec and with a client that was stopped for a while, and found nothing.
