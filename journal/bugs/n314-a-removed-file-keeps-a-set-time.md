# A sealed memfd kept a time that was set

**Found by** the audit's scene `mirrors`, at d041412f.

**Showed** `fstat` of a file with no links gave the mtime that the job had set earlier, where Linux had a later one: step 130 of `mirror 11415608 300`.

**Wrong guess** It was taken for a removed file of a live folder, and then for a hole beyond the end (s22). Mending that changed nothing. The file's mode, 0777, shows that it is a memfd.

**Cause** Step 127 is a `write` that a seal refuses. Linux dates the file before it looks at the seals.

**Fix** So does the chip.

**Test** `a_write_that_a_seal_refuses_moves_the_time` in `guest/tests`.

**Cost** None.
