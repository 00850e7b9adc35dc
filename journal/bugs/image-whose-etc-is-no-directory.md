# An image whose /etc is no directory did not import

**How it showed.** `image import` ended with 125 if `/etc` was a file or a loop of links. 0.2.0 took both. It came with the fix of s25, and no release had it.

**Found by** a model that tested the operator's tools at 6df93649.

**Cause.** The import adds `/etc/hosts` and its like, and failed where it could not.

**Fix.** Such an image is left as it is.

**Test.** `TestAnImageWhoseEtcIsNoDirectoryGetsNoNames`.

**Cost.** None.
