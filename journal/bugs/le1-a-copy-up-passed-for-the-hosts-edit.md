# le1: on overlayfs, the server took its own copy-up for an edit of the host's

**Showed** With `index=on`, a job wrote `b`, a link of `a` in the lower layer. It ended with 125 and a conflict, and the host had the new bytes in `a` alone.
The test for it showed a plainer case, on any overlay: `echo new >script`, for an executable file of the lower layer with one name.

**Found by** a model that tested the fix of [za6](za6-overlayfs-write-went-to-the-other-link.md), which had caused the first case. Release 0.4.0 has only the second.

**Cause** An open for writing copies a file up, and so moves its `ctime`. The server makes such opens outside any change: to part a name, to ask whether a program runs, to keep a writer, and for a write lock.
If the file kept its id, the next change came with the old version, and the chip had no bytes by which to show that nothing was written.

**Fix** One rule, in `copyup.go`: a version that only an open of the server's has made never passes for the host's. The server notes the versions that each of the four opens leads from and to, and `isSeen` takes them for one.
The two that answer a `Probe` also report the new version first, so the change has one that the next server knows too.
To report alone was the first try. It cannot cover the kept writer, for which the chip does not wait.

**Test** `TestACopyUpOnOverlayfsIsNoEditOfTheHosts` compares 17 stories with Linux, by either name and for a file with one, with and without an index, for programs and other files.

**Cost** One `statx` for each such open on overlayfs, and one listing of a name for each copy-up. Nothing elsewhere.
