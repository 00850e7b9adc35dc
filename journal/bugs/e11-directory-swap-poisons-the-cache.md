# e11: a swapped directory poisoned the stamps
**Showed:** a directory was swapped, and swapped back, while its folder was taken in. Later jobs read the other directory's bytes, also those of a folder outside.

**Cause:** the scan took a file's stamp, and the copy later opened it by its whole path, through links, and tied those bytes to that stamp.

**Found by** the search for bugs at a93e484.

**Fix:** a file is opened from the open top with no link followed. Its stamp, mode, time, attributes, lease and bytes all come from that one descriptor (`found.copy` in internal/image/store/folder.go).
One that is not the inode that the scan saw is not remembered. A link in a directory's place ends the command with an error.

**Test:** `TestADirectoryThatIsSwappedWhileItIsTakenInIsNotRemembered`.

**Cost:** an open for each directory above a file that has to be read. `stampRules` has changed, so each folder is read once more.
