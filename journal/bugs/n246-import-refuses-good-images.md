# n246: `image import` refused three kinds of good image
| how it showed | cause | fix |
|---|---|---|
| A container whose `/etc` is a symbolic link was refused | `/etc/hosts` was added without following it | it is followed |
| An archive or a layer with a hard link to a device or a FIFO was called damaged | the first name had been left out | so is the second |
| What `pzstd` writes was taken for a plain archive that is cut short | it begins with a frame that is to be skipped | that counts as zstd too |

**Found by** an independent tester of the operator's tools.

**Test.** `TestUnusualImagesAreImported` in internal/image/oci.

**Cost.** None.

An independent attack imported archives with `..`, paths through links, and hard links to FIFOs that were replaced or missing, and found nothing.
