# n301: a directory whose owner a mount does not map failed the copy-back

**How it showed.** On an idmapped mount, a job wrote a file below a directory whose owner or group was not mapped. The file came back, but the status was 125 and the chip kept the job. Before the fix of [n279](n279-failed-time-of-a-directory.md) the status was 0.
**Found by** an attack on that fix.

**Cause.** Linux refuses to date such a directory with `EOVERFLOW`, which was not among the refusals.

**Fix.** It is now.

**Test.** `TestADirectoryThatMayNotBeDatedIsNoFailure`, in internal/client. The first case was run again on such a mount. **Cost.** None.

**Attack.** 15 jobs wrote, linked, removed, dated and changed modes in and below a directory whose owner, group or both an idmapped mount did not map. Each ended as it did before n279: 9 with 0, and with 125 the 6 that Linux refuses.
