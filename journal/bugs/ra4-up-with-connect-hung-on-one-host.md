# ra4: `up --connect` never returned on a chip of one host

**How it showed.** It hung once the caller's store had any file.

**Found by** a model that tested folders and hosts at c3ad71be.

**Cause.** The check of the claim ran in the command, which took its own store for the chip's, and called instances by local sockets.

**Fix.** From outside, the host is asked to make it.

**Test.** `TestUpFromOutsideLeavesTheClaimToTheOneHost`.

**Cost.** None.
