# ya22: every 257th call that met a change of the host's got `EIO`

**Showed** 600 processes each opened, with `O_CREAT`, a name that the host had just made. Two failed.

**Found by** a model that tested live folders at c3ad71be.

**Cause** One count of tries served all of a folder's calls.

**Fix** The count is for each name, by the rule of [ya2](ya2-moved-directory-gives-estale.md).

**Tests** `TestNoCallLosesARaceWithTheHost`.

**Cost** None.
