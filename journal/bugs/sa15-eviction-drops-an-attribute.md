# sa15: a walk of a large folder dropped an attribute that a job had set

**Showed** A job set `security.capability`, walked 40,000 other files, and then got `ENODATA`.

**Found by** a model that tested live folders at c3ad71be.

**Cause** Eviction keeps only what the host could tell again, and the host has no attribute outside `user.`.

**Fix** A file with such an attribute is not evicted. Nor is one that a job has made read-only and may still fill.

**Test** `TestAnAttributeThatOnlyTheChipHasOutlastsEviction`.

**Cost** Such files stay in the gateway's memory while the folder is cached.
