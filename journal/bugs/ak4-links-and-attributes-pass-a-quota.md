# ak4: hard links and extended attributes passed a quota

**How it showed.** A full volume took any number of them, though the manual counts 4 KiB for a link.

**Found by** a model that read the chip's own files, mounts and ptrace at 0b1bbdee.

**Cause.** Only a file's length was weighed.

**Fix.** `recordsWeight` adds them, and the two edits wait for credit. The size of a `tmpfs` leaves them out, as on Linux. The attributes of a volume's top, at most 256 KiB, count no more than the top itself.

**Test.** `TestLinksAndAttributesCountAgainstAQuota`, whose program failed before.

**Cost.** A volume with many hard links counts for more. One that is now over its quota still goes through an archive whole, since the quota is set after the files.
