# n225: an edit with an old time is not built, if a job once wrote the source and the product is in /tmp

**How it showed.** A job edited `src` and built into the chip's `/tmp`. The host gave `src` other bytes and an old time, as `cp -p` does. The next `make` or `ninja` did nothing, and nothing was said. So it is on Linux, but not
for a product in the folder, nor for a source that no job wrote.

**Found by** an independent tester of the fix of [n103](n103-stale-product-in-tmp.md), with random builds.

**Cause.** Such a file may be an old product that was put back, so it keeps its time and the outputs sink beneath it. Nothing can lower a file of the chip's.

## Still open
`test/open/n225-old-time-beneath-a-product-in-tmp`. No fix was tried. The file could be raised for the job with all that is newer, as a missed one is, at the cost of [n218](n218-raised-versions-share-a-second.md).
