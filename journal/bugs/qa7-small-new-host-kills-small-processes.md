# qa7: on a small host that joined large ones, a lone process was killed early

**Showed** A host of 512 MiB joined three of 8 GiB, and offered 300. Its only guest was killed at 80.

**Found by** a model that tested changes of hosts at c3ad71be.

**Cause** A kernel's margin was set once, from its first share. Three kernels kept 128 MiB each in that pool, so none could lend.

**Fix** The margin follows the share at each change of the pools.

**Left** What is kept from files, and the bounds on buffers, still go by the first share. That is step 2 of [who-is-killed.md](../who-is-killed.md).

**Test** `TestASmallNewHostHasSmallMargins`.

**Cost** None was measured. A kernel whose share has shrunk borrows later, and in smaller steps.
