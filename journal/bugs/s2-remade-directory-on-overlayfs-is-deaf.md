# s2: a directory that was made again on overlayfs had no watch

**Found by** a model that tested live folders at 0b1bbdee.

**Showed** After `rm -r gen; mkdir gen` on the host, a running job never saw new files in `gen`.

**Cause** Ids have no time of birth on overlayfs, so the new directory passed for the old one. That one's watch had gone, and it still counted as covered.

**Fix** Each look at a whole directory, as follows the end of its watch, watches it again first.

**Tests** `TestADirectoryThatIsMadeAgainOnOverlayfsIsWatched`.

**Cost** One `inotify_add_watch` for each such look.
