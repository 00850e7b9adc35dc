# n111: an edit during a job was never built, if make's target was a directory

**How it showed.** `out: a; ...; touch out`, and `a` saved while the job ran. Every later `make` did nothing.
**Found by** an independent tester.

**Cause.** The edit was put just after the job's newest file, and the directory was later.

**Fix.** It is put after the job's end, as for [n103](n103-stale-product-in-tmp.md). The job's directories go along only if a product does that may be made from their names.

**Test.** `TestMakeSeesAnEditWhereverItsTargetIs/n111*`.

**Cost.** None beyond n103's.

**Still open.** Where outputs are lowered, a directory is not: [n184](n184-directory-target-stays-stale.md).
