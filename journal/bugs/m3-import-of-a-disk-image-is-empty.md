# m3: the image of a disk was imported as an empty one

**How it showed.** An ext4 image replaced a good image by one with no files. An incremental tar lost its directories' modes.

**Found by** the search for bugs at a93e484.

**Cause.** Ext4 begins with the zeros that end a tar, and the rest was thrown away. Unknown types of member passed for devices.

**Fix.** An archive with no member, with anything but zeros after its end, or with an unknown type is refused. Type `D` is a directory.

**Test.** `TestOnlyAWholeArchiveMakesAnImage` and `TestAnIncrementalArchiveKeepsItsDirectories`.

**Cost.** None.
