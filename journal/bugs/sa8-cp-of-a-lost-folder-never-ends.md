# sa8: `cp` of a lost folder never ended

**Showed** A job was renaming or removing a file as its folder was lost for good. `cp` then hung and saved nothing.

**Found by** a model that tested live folders at c3ad71be.

**Cause** That call keeps the turn of its names until a server answers, and the copy's lookups and listings waited for it.

**Fix** In a folder that is out of reach a copy takes no turn and gets no grant. The change has not happened on the chip.

**Tests** `TestACopyOfALostFolderWaitsForNoChangeOfNames`.

**Cost** None.
