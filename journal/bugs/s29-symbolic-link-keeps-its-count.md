# s29: a symbolic link kept its count of links

**Found by** a model that tested live folders at 0b1bbdee, as a lead.

**Showed** `st_nlink` of a symbolic link stayed 1 after the host had given it a name in a directory that nothing watches.

**Cause** Only regular files had watches of their own.

**Fix** All but directories have.

**Tests** `pastStories` in `TestRandomCallsComeOutAsOnLinux`.

**Cost** A watch for each such file in use.
