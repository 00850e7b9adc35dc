# n165: a job's edit that was dated back was no edit to a job that overlapped

**How it showed.** Seed 354 of `TestTheLastMakeIsACleanBuildOfWhatTheHostBegan` failed now and then on a crowded host: a copy with no attributes kept a stale product.
**Found by** that test.

**Cause.** An edit by a pipeline may be a product, so it is dated on the host before an edit that its job missed. A job that had begun in between then took it for older than itself, and did not date its products before it.

**Fix.** What make has built or is compiled is dated before such an edit too (`redate`). Other outputs are not: that sank a second edit past its product (seed 433).

**Test.** `TestMakeSeesAnEditWhereverItsTargetIs/n165*`.

**Cost.** None.
