# ld2: `check` blames the chip for a clock that it has set back

**How it showed.** `TestPromises/9` failed once in a hunt: "make after edit 4 … made [] where [object program] was due".

**Found by** a hunt of all tests with `dawdle`, at f9a3466b.

**Cause.** The checker was wrong. It sets the clock 5 s forward, builds, sets it back, waits for the chip to be whole, and edits the source.
Products that are then in the future hide the edit, on Linux too, so it removed them first, but only those over a second ahead. If the wait took between 4 and 5 s, they stayed.
The run's folder was not kept. Its logs have the restart before edit 3 at 33.3 s, a build took 1.7 s, and edit 4 came at 39.8 s, which fits.

**Fix.** Right after the clock has been set back, every product that is in the future is removed. At all other times the rule is as it was, and a product that the chip dates in the future still fails the build that made it.

**Test.** None of its own: it takes a wait of 4 to 5 s.
