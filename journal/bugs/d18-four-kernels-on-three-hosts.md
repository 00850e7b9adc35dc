# d18: four kernels on three hosts did not survive the loss of the first

**How it showed.** Host a had two of four instances, so its loss left no majority.

**Found by** the search for bugs at a93e484.

**Cause.** Promise 4 counts the kernels' instances, so no placement helps, and the shape was accepted.

**Fix.** The first host refuses to found such a chip, and says what to change.

**Test.** `TestFourKernelsOnThreeHostsAreRefused`.

**Cost.** That shape cannot be made. Four kernels on four hosts still come to it after a loss or a drain, which is better than to stay without; hosts.md says so.
