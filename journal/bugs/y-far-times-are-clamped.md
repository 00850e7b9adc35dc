# Times after 2262 were clamped in a folder

**Found by** a model that tested builds and everyday tools at 0b1bbdee, as a lead.

**Showed** A host's mtime of 10000000000 read as 9223372035, and a job's `touch` or `cp -p` wrote that.

**Cause** The chip keeps times in 64 bits of nanoseconds.

**Fix** A file of a live folder also has the seconds that lie beyond (`abi.FarTimes`). They count only while its time is at the limit, so no other code that sets a time need know of them.

**Not chosen** Coding far times in the last part of the range. That would lose their nanoseconds, and change what stored times mean.

**Left** The chip's own files still clamp, as Linux's file systems do at their limits. So does a change that waits for its folder in an archive.

**Test** `TestFarTimesPassUnchanged`.

**Cost** 16 bytes in each file's attributes.
