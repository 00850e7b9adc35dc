# n172: rmdir did not wait until the last parent was held

**How it showed.** Only in its test, where the removed parent has a made-up mode.

**Found by** reading the code for n171.

**Cause.** A removed directory that lives on holds its last parent by a pin, and nobody waited for that. Mostly the answer to the removal follows the pin on the same channel.
But in a parent that is spread, the name's shard may be on a third kernel, and then the removal of the parent could overtake the pin.

**Fix.** The removal waits for a `Holding` of the parent, as in n171.

**Test.** `TestARemovedDirectoryHoldsItsParentBeforeThatCanBeRemoved`, in internal/kernel/fs. It takes a spread parent with no shard at the child's home, and so more than 32 kernels.

**Cost.** One round trip to remove a directory that is still in use, if its parent was made on another kernel.
