# am1: a file with a hard link or an attribute grew past its quota

**How it showed.** Appends of 4 KiB put 32 MiB into a volume of 1 MiB. That came with the fix of [ak4](ak4-links-and-attributes-pass-a-quota.md).

**Found by** a model that tested that fix at f0cef578.

**Cause.** An edit asked for the weight of its new length less the file's whole weight, which now included those records.

**Fix.** Both sides count them.

**Test.** The `truncate` in `TestLinksAndAttributesCountAgainstAQuota`.

**Cost.** None.
