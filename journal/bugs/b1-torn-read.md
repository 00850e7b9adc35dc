# b1: a read returned parts of two writes

**How it showed.** One process replaced 192 KiB of a file with `pwrite`, again and again. Readers on other kernels got one write up to some page, and the next from there on.

**Found by** the audit of a93e484.

**Cause.** Away from the file's home, a read took the pages of which it had copies, kept those bytes, and waited for the rest. A write got in between.

**Fix.** A read takes all its bytes in one step. It first fetches the pages that it lacks, in order. If one that it has already fetched is missing again, it has the home
read, so a busy writer cannot starve it. `Call.More`, by which a file could answer a read in parts, is gone. `sendfile`, `splice` and `copy_file_range` read by the same path.

**Test.** `TestAReadThroughCopiesSeesOneWrite` (internal/kernel), which runs a new case of guest/tests/whole.c.

**Cost.** A read that meets a write may cost one more round trip. A read of a quiet file sends what it did before. A saved read has one field less.
