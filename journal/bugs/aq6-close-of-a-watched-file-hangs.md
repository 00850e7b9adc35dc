# aq6: the `close` of a watched file never returned

**Found by** a model that tested live folders at 6d5399bb.

**Showed** A job watched, removed and closed a file that still had a name in an idle folder. Nothing could kill it. A name in a directory that had left the folder did the same.

**Cause** `askGone` waited for the inode of a file with no links to end, and that name kept it.

**Fix** For a file of a folder it only waits until it knows that nobody has that open.

**Tests** `pastStories` in `TestRandomCallsComeOutAsOnLinux`.

**Cost** None.
