# ai9: a write through a link that had gone was missed

**Found by** a model that tried to break the fixes of live folders, before their release.

**Showed** The host opened a file by a link outside the folder, removed that, and wrote. A job's `stat` kept the old size.

**Cause** The file had one link, so it was not polled, and its own watch asked only for `IN_ATTRIB`.

**Fix** That watch asks for `IN_MODIFY` too.

**Tests** `TestAWriteThroughALinkThatHasGoneIsSeen`.

**Cost** Two events for each write of the host's to a file in use.
