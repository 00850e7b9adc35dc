# of1: on FUSE, a hard link failed the job

**Showed** On bindfs, `ln a b; rm a`, and so `git add`, ended with 125.

**Found by** a model that tested this round's fixes of which file a path means.

**Cause** ya13's fix took a low count of links for proof of two files. FUSE shows one for a removed file that is still open, and for links that it hides.

**Fix** Two names are also one file if their modes, sizes and times are equal, and for a small file the bytes.

**Test** `TestLinksOnFUSEAreNoTwins`.

**Cost** Such a small file is read by both names at each look.

**Left** Twins that agree in all of those are taken for one.
