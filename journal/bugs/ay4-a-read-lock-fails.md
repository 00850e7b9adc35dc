# ay4: a read lock failed once the mode forbade reading

**Found by** a model's random stories of calls, held against Linux.

**Showed** A job opened a file, and the host gave it the mode 0200. A read lock then gave `EBADF`.

**Cause** The server opened the file for writing alone.

**Fix** It opens a file of its user's as the owner.

**Test** `pastStories` in `TestRandomCallsComeOutAsOnLinux`.

**Cost** None.
