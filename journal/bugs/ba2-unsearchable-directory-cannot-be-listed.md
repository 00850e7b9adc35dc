# ba2: a directory that may be read and not searched could not be listed

**Found by** a model that tested live folders as a user who is not root, after 0b1bbdee.

**Showed** `ls d` of a directory with mode 0444 or 0644 failed with `EACCES`, and `d/*` matched nothing. Linux lists its names.

**Cause** A listing has the status of each file, which such a directory refuses.

**Fix** The server's refusal then comes with the names, types and numbers that `getdents` gives. They answer the call that has asked, and the chip keeps none.

**Left** A file system that gives no types still refuses. A state folder that is known only by what it holds has its name listed there.

**Test** "a directory that cannot be searched" in `TestWhatMayNotBeReadCanBeUsedAsOnLinux`.

**Cost** Such a directory is read anew for each 512 names.
