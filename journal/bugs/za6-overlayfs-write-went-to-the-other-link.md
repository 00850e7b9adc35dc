# za6: on overlayfs, a write went to the other name of a hard-linked file

**Showed** A job wrote `b`, a link of `a` in the lower layer. The host had the bytes in `a`, and the status was 0.

**Found by** a model that tested live folders at c3ad71be.

**Cause** Overlayfs copies a file up under the name by which it is changed. The chip has one inode for both names, and sent the change by either.

**Fix** Such a name is marked `Layered`. Before a change or an open for writing, the server copies that name up, as Linux does at that call. If it then has another file, the call starts again. Two other ways lost. To send the opened name with the bytes leaves `echo one >a; echo two >b` in one inode. To give each lower name an id of its own needs a sure test of the layer, and Linux has none.

**Test** `TestAWriteOnOverlayfsGoesToTheNameThatWasOpened`.

**Cost** A round trip for each such call, only for files on overlayfs that have several links.

**Left** A descriptor that was open for reading stayed with the old file, until [of8](of8-on-overlayfs-a-reader-missed-writes.md).
