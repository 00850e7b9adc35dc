# ay2: overlapping folders gave false conflicts

**Found by** a model's random stories of calls, held against Linux.

**Showed** A job wrote a file, the host opened it for writing, and a job of an overlapping folder wrote it again. A copy was kept as the host's, with status 125.

**Cause** A server tells of a change that has moved no time by taking a count off the ctime. Each has its own count, and the chip had the other's. The fix of ac4 made the second server count too.

**Fix** Versions that differ only by such a count are the same version of the host's. Bytes are still compared where the chip's are known.
The other server could also bring the chip back to the version with no count, which made a stale view pass for true. A Target now says if the chip has taken any version since it wrote.

**Test** `pastStories` in `TestRandomCallsComeOutAsOnLinux`.

**Cost** None.
