# s25: an image from a folder kept its own `/etc/hosts`

**How it showed.** A job read `/etc/hosts` and `resolv.conf` of the machine that had made the image.

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Cause.** Only Debian's images, containers' and archives with an empty `/etc/hosts` were given the chip's files.

**Fix.** Every import is. For a folder the plain tree is still taken in first, and the image is derived from it. So a chip of 0.2.0 whose store is lost can still have its image made again from the folder.

**Test.** `TestEveryImageHasTheNamesOfTheChip`, which failed at 0b1bbdee.

**Cost.** `--image FOLDER` builds a second index.
