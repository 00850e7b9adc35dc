# n225: an edit with an old time is not built, if a job once wrote the source and the product is in /tmp

**How it showed.** A job edited `src` and built into the chip's `/tmp`. The host gave `src` other bytes and an old time, as `cp -p` does. The next `make` or `ninja` did nothing, and nothing was said. So it is on Linux, but not
for a product in the folder, nor for a source that no job wrote.

**Found by** an independent tester of the fix of [n103](n103-stale-product-in-tmp.md), with random builds.

**Cause.** Such a file may be an old product that was put back, so it keeps its time and the outputs sink beneath it. Nothing can lower a file of the chip's.

## Still open
`test/open/n225-old-time-beneath-a-product-in-tmp`.

**Tried:** such a file was noted as missed, which raises it for every job with all that is newer. The reproducer passed. But an old file is older than nearly all, so after any `cp -p` over a file that a job had written, the whole folder looked new for good,
and nothing was said: `find -mtime +2` found nothing (`TestNoFreshFileLooksOld/n195_the_host_does`). That is a wrong answer where Linux gives the right one, for the sake of a case that Linux gets wrong too. It was taken out.

No other order is left. The product's time cannot be changed, so `src` has to come after it. If `src` is raised alone, it passes every file of the folder, and is stale under the rule `src: notes`, where it is an old product that was put back. Linux builds that one, and the history is the same for both.
