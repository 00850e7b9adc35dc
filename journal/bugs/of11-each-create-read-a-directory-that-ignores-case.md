# of11: each create read a whole directory that ignores case

**Showed** On exFAT, 200 creates beside 3,000 files took 11 s. They had taken 2 s.

**Found by** a model that tested this round's fixes of which file a path means.

**Cause** za7's fix read all names at each look, to learn their spellings.

**Fix** It reads them only for a name that is there and is new to the chip.

**Test** None of its own: only the time differs.

**Cost** None.
