# K100: a crash while a link was remade hid a chip from `image prune`

**How it showed.** In a store that was copied without its symbolic links, `up` was killed as it made the chip's link again. `image prune` then freed the chip's image.

**Found by** a model that listed the limits in the documents and the journal of 0b1bbdee.

**Cause.** The plain file that stood for the link, and made `prune` refuse, was removed first.

**Fix.** The link is made under another name, and renamed over the file.

**Test.** `TestAFollowedLinkIsRemadeInOneStep` in internal/storage/store.

**Cost.** None.
