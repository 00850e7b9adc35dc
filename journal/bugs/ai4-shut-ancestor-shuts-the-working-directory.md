# ai4: a shut ancestor shut the working directory

**Found by** a model that tested the fixes of live folders.

**Showed** For a user who is not root, `cd a/b; chmod 0 ..; cat f` gave `EACCES`. Linux looks at no directory above. An open file beneath such a directory missed the host's writes.

**Cause** The server found each file by its whole path from the top. The gateway dropped its news of a held file that still had a name.

**Fix** After `EACCES` it goes from a directory of which it has a descriptor (`foothold.go`). It hears late of a working directory. So for a moment it also keeps those that jobs have just left, and those in one that a job shuts. Such news is always taken.

**Tests** `pastStories` in `TestRandomCallsComeOutAsOnLinux`.

**Cost** A descriptor for each such directory, for two seconds.
