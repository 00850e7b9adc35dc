# n241: `salvage` did not make a lost image again

**How it showed.** The store of a stopped chip with no `--image` was removed. `salvage` replayed no kernel, gave none of the job's results, and advised to import the image again, which cannot be done for that one.
After an `up` and a `down` it gave them all.

**Found by** an independent tester of the operator's tools.

**Cause.** `up` makes the bare image again, and one that came from a folder. `salvage` and `replay` did not.

**Fix.** They do the same first (`remakeImage`).

**Test.** `TestSalvageMakesALostImageAgain` in test.

**Cost.** None.

An independent attack salvaged idle chips of 3 and 9 kernels without their store, and found nothing.
