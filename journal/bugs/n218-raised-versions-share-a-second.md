# n218: old files that were shown as new shared a second, so that rsync would not copy one

**How it showed.** A job ran `cp -p config.default config`, which put `result` out of date. The next saw `live/VERSION` and `new/VERSION`, which were 20 and 3 days old and of one size, a microsecond apart.
`rsync` goes by the size and the second, and so takes them for the same. Before the fix of [n195](n195-fresh-files-are-shown-old.md) they kept their times. It was seen with `stat`: the image has no `rsync`.

**Found by** an independent tester of that fix.

**Cause.** That fix, and the last of [n103](n103-stale-product-in-tmp.md), raise files of any age to just after one time. Only their order was kept.

**Fix.** Files of one name and size that have other bytes, and other seconds on the host, are then moved on to other seconds, with all that is newer (`showVersionsApart`). That changes no order, and no history keeps it.
Python keeps its `.pyc` if a job puts files of other names in one place in turn. So old files of one size get seconds of their own too, where that moves no fresh file and no product.

**Test.** `TestOldFilesThatLookNewKeepTheirVersionsApart`.

**Cost.** Such a job may wait up to three seconds for those to pass.

An independent attack saw the story with other names fail without the fix, and found no wait and no repeated build in a folder with twelve old files of one size. A fresh Makefile there kept them in one second.

## Still open
`test/open/n218-old-versions-share-a-second` shows the first.
- Versions share a second while they need more than have passed since the output was written, and three more. No times mend that: they must all be newer than the output, which must look fresh ([n195](n195-fresh-files-are-shown-old.md)), and older than the job's clock.
  The job could only wait, a second for each.
- Those under other names do so too if a fresh file or a product follows within the seconds that they need. A product that was moved on could pass a source in `/tmp` or the image, and a fresh source could land in the second of its next version.

The job is told that older files look new, but for those that are raised along with a missed one. To keep the old times instead brings n195 back, which removes files.
