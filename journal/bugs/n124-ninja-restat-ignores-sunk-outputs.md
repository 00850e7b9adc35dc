# n124: ninja left stale what a `restat` rule makes

**How it showed.** A source was changed during a build, by another job, or by the host with the next build through another store. The next ninja had no work to do.
**Found by** an independent tester.

**Cause.** For such a rule ninja goes by the time in `.ninja_log`. The outputs were lowered, and the source stayed before that time.

**Fix.** Another job's edit is lifted past the end of the job that missed it, as for [n103](n103-stale-product-in-tmp.md). Where the user is told that outputs are out of date, and there is a `.ninja_log`, all files are shown as new, in the same order.

**Test.** `TestMakeSeesAnEditWhereverItsTargetIs/n124*`, with a script that does as ninja does.

**Cost.** After such a doubt ninja builds everything once.

## Still open
The second case of [n103](n103-stale-product-in-tmp.md#still-open) holds for a `restat` rule too.
