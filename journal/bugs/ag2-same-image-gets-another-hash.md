# ag2: an upgraded chip did not know its image again

**How it showed.** After `upgrade`, `up --image` with the same folder was refused, and after a loss of the store a new import of the same archive did not mend the chip. It came with the fix of s25, and no release had it.

**Found by** a model that tested the operator's tools.

**Cause.** The image now has the chip's `/etc/hosts`, and so another hash than the one that the chip had recorded.

**Fix.** An import also keeps the tree as it came, and `CheckImage` takes either.

**Not chosen.** Laying the three files over the image in each job's view would also reach images that were imported earlier, but a job with a writable root could then not change them.

**Test.** `TestAnUpgradedChipKnowsItsImageAgain`. `TestAnIndexThatNoKernelHasReadIsPutBack` now picks the chip's index from the two.

**Cost.** A second index for each import, until the store frees it.
