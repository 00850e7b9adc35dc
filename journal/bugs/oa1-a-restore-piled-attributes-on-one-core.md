# oa1: a restore put more extended attributes on one core than it takes

**Showed** 36,000 files with attributes, on cores of 128 and 96 MiB, could be exported but not restored: `ENOSPC`.

**Found by** a model that tried the fix of ta5, which caused it. With larger attributes c3ad71be failed too.

**Cause** The choice of a kernel counted only files, and attributes have a budget of their own.

**Fix** An entry counts as the greater of its two shares.

**Test** `TestNoKernelGetsMoreAttributesThanItTakes`.
