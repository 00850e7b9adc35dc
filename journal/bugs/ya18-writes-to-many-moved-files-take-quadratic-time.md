# ya18: writes to many moved files took quadratic time

**Showed** After the host had moved 1,500 open files to a new directory, a write to each took 77 to 85 s in all. It now takes 2.5 to 3.5 s, against 0.6 s where they stay.

**Found by** a model that tested the unchanged programs before 0.5.0.

**Cause** Each file that had lost its name had a tracer, and each tracer listed the directories on the way by itself.

**Fix** A tracer makes do with any listing that was asked for after its own question.

**Tests** `TestOpenFilesThatMoveTogetherShareTheirListings`: 40 files took 80 listings.

**Cost** None.

**A second square** The first fix left 7 to 10 s. After each report and each fetch the server made a `statx` of every held file that was restless or had been nameless.
It now remembers that a file is ahead of the chip until the chip is told more, and passes over one that a listing has named since. That alone gave 2.5 to 8 s, and both 2.5 to 3.5 s. `TestAFileThatIsAheadOfTheChipIsNotLookedAtAgain` has the first.

**What is left** Each request still goes through the held files in memory, which is 5% of that run's CPU time.
