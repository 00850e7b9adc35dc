# n245: `salvage` split hard links to a symbolic link

**How it showed.** After `ln -P` of a symbolic link, its two names came out as two links.

**Found by** an independent tester of the operator's tools.

**Cause.** The fix of [n204](n204-salvage-splits-hard-links.md) was for regular files alone.

**Fix.** It is for both.

**Test.** `TestSalvageKeepsHardLinksToASymbolicLink` in test.

**Cost.** None.

An independent review read the change and repeated its test, and found nothing.

An attack salvaged 318 names of symbolic links, made on several kernels, some dangling or leading out of the folder. All had their targets and counts.
