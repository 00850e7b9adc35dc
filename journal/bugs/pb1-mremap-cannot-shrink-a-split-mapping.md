# pb1: `mremap` could not shrink a range with a hole

**Showed** A shrink gave `EFAULT` where Linux serves it.

**Found by** a model that tested the unchanged programs before 0.5.0.

**Cause** All of the old range had to be mapped.

**Fix** As on Linux, what is cut off is only unmapped, and a range that stays in place needs only its first page. The other edges were not compared by random calls.

**Tests** `remap_cuts_off_whatever_is_there` in `guest/tests/memory.c`.

**Cost** None.
