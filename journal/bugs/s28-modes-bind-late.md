# s28: modes did not bind at once

**Found by** a model that tested live folders at 0b1bbdee, as a lead.

**Showed** For a user who is not root, `open(O_RDWR|O_TRUNC)` of a file of mode 0200 succeeded, and emptied it. Just after a job's `chmod 0` of a directory, its names could still be looked up, and its `flock` gave `EISDIR`.

**Cause** An open that cuts was checked only for writing. The directory's names stayed granted until the server's next look. The server tried to open it for writing.

**Fix** That open is checked for reading too. A directory that a job shuts is listed again before it is used, and is opened as by its owner.

**Tests** `pastStories` in `TestRandomCallsComeOutAsOnLinux`.

**Cost** None.
