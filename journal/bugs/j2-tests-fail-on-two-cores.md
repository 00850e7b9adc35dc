# j2: `TestPlantedBugsAreCaught` failed on one or two cores

**How it showed.** With a shed page brought back without its bytes, `TestFiles` failed, but not in the words that were wanted.

**Found by** the search for bugs at a93e484.

**Cause.** Which seed fails first depends on the cores. On some seeds the copy of the kernel that is replayed for comparison panics, before the histories are compared.

**Fix.** That panic counts too: it is the same replay that catches the bug. The planted bug must still make `TestFiles` fail.

**Cost.** None.
