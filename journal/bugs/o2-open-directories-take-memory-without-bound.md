# o2: open directories took memory without bound

**How it showed.** 8,000 open listings of `/proc/self/fd` took gigabytes.

**Found by** a model that tested the chip's own files at 0b1bbdee.

**Cause.** Names that were read ahead counted against nothing.

**Fix.** They are paid for between calls, or else dropped and fetched again. So that nothing is then skipped or repeated, a numbered name of `/proc` has a position of its own.

Cutting `/proc` into pages of 512 would have asked every kernel 80 times for a day's processes.

**Test.** `TestWhatIsKeptForFilesFitsInASmallHost/listings`: 1,570 MiB at 0b1bbdee, and about 170.

**Cost.** A listing that is not read in one call is copied once.
