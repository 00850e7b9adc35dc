# e12: a new squashfs in the place of the old was not seen

**How it showed.** Jobs read the files of the image that had been mounted there before.

**Found by** the search for bugs at a93e484.

**Cause.** Two images that are made reproducibly can have all of a stamp in common: device, inode, size and both times.

**Fix.** On squashfs and erofs, and for any file whose ctime is a whole second, as in an overlay on those or an ext4 image with fixed times, the stamp has the boot and the mount's unique id. Before Linux 6.8 such files get no stamp.

**Test.** `TestAnotherImageOfAFileSystemInTheSamePlaceIsRead`, which needs root.

**Cost.** Such files are read once for each mount, or every time on an older Linux. The lists of stamps have a new format, so each folder is read once more.
