# an3: a new directory got the changes of a removed one

**Found by** a model that went through what a folder's server takes from its own client, on 0b1bbdee.

**Showed** On overlayfs, a job with no client wrote to its folder, which the host had removed. A new directory got the same number, and the first job that was started there filled it with the old job's files.

**Cause** Ids have no time of birth on overlayfs, since that changes when a file is first written.

**Fix** None: it is open.

**Failed** Another account if the time of birth differs. A copy-up changes that too, so a second job missed the first one's writes (ao6), and it was undone. A file handle might tell the two apart.
