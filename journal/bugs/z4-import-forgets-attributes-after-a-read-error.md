# z4: an import forgot attributes after a read error

**How it showed.** `flistxattr` gave EIO once. The image had no attributes, and neither had a later import's.

**Found by** a model that tested what the code assumes of the outside at 0b1bbdee.

**Cause.** Every error passed for "none", and the file was then remembered as having none.

**Fix.** `hostfile.Xattrs` returns every error but "not supported" and "just removed". It reads only the names that are wanted, so a label that cannot be read fails nothing. What earlier builds remembered is forgotten (`stampRules`).

**Test.** `TestAnImportThatCannotReadAttributesFails`, for each of the four calls. All failed at 0b1bbdee.

**Cost.** Each folder that is used as an image is read once more.
