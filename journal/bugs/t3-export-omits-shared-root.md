# t3: an export left out the shared /root

**How it showed.** The chip's image had `/root/.vimrc`. What jobs of another image kept in `/root` was not in the archive.

**Found by** a model that tested export, upgrade, salvage and prune at 0b1bbdee.

**Cause.** The proxy ran on the chip's image, saw that image's own `/root`, and took the chip to have no shared one.

**Fix.** The proxy runs on the bare image, for reading and for writing, and fails if `/root` is not the chip's. For 0.2.0 the upgrade reads the files again through that release's `exec --image`.

**Test.** `TestEverythingGoesThroughBackups` and `TestEverythingGoesThroughUpgrades`.

**Cost.** An archive with files in `/root` is no longer refused for an image that hides them. They are there for jobs of other images, as on any such chip.
