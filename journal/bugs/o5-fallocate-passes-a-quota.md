# o5: `fallocate` passed a quota

**How it showed.** With `FALLOC_FL_KEEP_SIZE`, a volume of 10 MiB took all the chip's memory for files.

**Found by** a model that tested the chip's own files at 0b1bbdee.

**Cause.** Only a file's length was charged.

**Fix.** A file counts up to its last reserved page. That is read from its page table, so no truncation or hole can forget to give it back.

**Test.** `TestWhatIsReservedCountsAgainstAQuota`, which failed at 0b1bbdee.

**Cost.** None.
