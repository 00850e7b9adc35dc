# h7: a program that stored to one page in 64 was given them all

**How it showed.** One byte in each 256 KiB of a mapping of 2 GiB made 1,924 MiB resident, where Linux has 32, and the program was killed under `--memory 512MiB`.

**Found by** the search for bugs at a93e484.

**Cause.** `isUsed` judged a range to be filled by eight samples at even steps, all of which such a stride hit. `isFilling` likewise took any stride of up to five pages for a range that is being filled.

**Fix.** `isUsed` counts the pages that hold data. `isFilling` wants two of the written pages to be neighbours. So stores at any stride take one page each. After MADV_NOHUGEPAGE no page of the range
gets a frame ahead of its own store, whatever the pattern. Without that advice, runs of neighbouring pages still bring up to about five times as many, but those that
are still blank are taken back before anything is refused or killed (`dropSpares`).

**Test.** `TestWhatFitsLives/sparse_5` (internal/kernel).

**Cost.** A look at 512 pages in place of 8, once for each 2 MiB of a growing heap. A table that fills in no order takes a few more faults. MADV_NOHUGEPAGE splits a mapping, as on Linux.
