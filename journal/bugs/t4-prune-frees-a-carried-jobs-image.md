# t4: a prune freed a carried job's image

**How it showed.** After a restore and `image prune`, a `--save-image` job could not be collected.

**Found by** a model that tested export, upgrade, salvage and prune at 0b1bbdee.

**Cause.** The image was only a hash inside compressed bytes, so no claim had it and no census could find it.

**Fix.** The import secures the image, and the kernel keeps its hash in the clear until the job is collected. An image that the store lacks is named at the import. Refusing the archive for that was rejected: one job would make a whole backup useless.

**Test.** `TestEverythingGoesThroughBackups`, and `TestTheSecondReleasesArchiveOpens` for an archive with no views.

**Cost.** None.
