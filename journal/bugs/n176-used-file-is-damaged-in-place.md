# n176: a guest reads the damage that is done to a store's file after its first use

**How it showed.** After a job had read a file of the image, five bytes of it were overwritten in the store of one host of three. The next job on that kernel read the wrong bytes, and nothing was said, though two hosts had the right ones.

**Found by** an independent tester, beside [n174](n174-held-index-is-not-checked.md). It is older than that.

**Cause.** An instance checks a file once, as it maps it, and keeps the mapping for good (`Disk.readLocked`). A shared mapping shows what is written to the file later. The store's files are read-only, so it takes root, a `chmod`, or rot beneath the host's cache.

**Still open.** No fix was tried, for want of time. A whole one needs a private copy of each file in each instance, or a check at each use. To look at the dates of the mapped files now and then would only narrow it.

**Reproducer.** test/open/n176-used-file-is-damaged-in-place.
