# d7: a chip could not be resumed at new addresses once hosts had been added

**How it showed.** After `down`, the chip file gave all hosts new addresses. The added ones were still called at the old.

**Found by** the search for bugs at a93e484.

**Cause.** An address in a decree always won over the chip file.

**Fix.** chip.json keeps what the chip file last said. An address that has been changed there, and that no decree has named, wins until the next `hosts add` of that host. Greetings pass such moves on to new hosts and to clients outside.

**Test.** `TestAChipFileMovesAHostThatWasAdded`.

**Cost.** chip.json and greetings have two new fields.
