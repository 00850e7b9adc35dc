# ay8: a directory was missing after it had changed places with its parent

**Found by** a model's random stories of calls, held against Linux.

**Showed** On overlayfs, once, a job could not enter a new directory of its folder. Two renames that swap a folder and its parent do that anywhere. The fixer then found that such a swap within one folder sent the server into a recursion with no end.

**Cause** The gateway dropped a name in silence if it would have closed a cycle with the names that it had. The server's records of what it had told could have such a cycle too.

**Fix** The gateway takes away the first of the old names on the cycle, and asks the host about that (`detachFrom`). `relocate` goes by the old paths, which only get longer.

**Tests** `TestAFolderAndItsParentChangePlaces`, and `pastStories` in `TestRandomCallsComeOutAsOnLinux`. The stories remove their directories again, and one that hangs now fails: it had passed, since its twin on Linux was killed at the same deadline.

**Cost** None.
