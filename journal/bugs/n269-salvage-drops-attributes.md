# n269: `salvage` dropped sticky bits and extended attributes

**How it showed.** A directory of mode 1777 came out as 777, and a file without its `user.*` attribute. The status was 0.

**Found by** a tester.

**Cause.** Only the nine bits of permission were set, and attributes were never read.

**Fix.** Both are copied. An attribute that the disk refuses is named as lost. Set-id bits and attributes of other namespaces stay out on purpose, since they could grant the privileges of whoever salvages. The documents now say so.

**Test.** `TestSalvageKeepsStickyBitsAndExtendedAttributes` in test.

**Cost.** The status is 1 if a file has such an attribute and the disk holds none.

An independent attack tried empty values, a directory, hard links, a copy that the job made, and a mode of 0, as root, and found nothing.
