# ay6: a write through a removed link was missed

**Found by** a model's random stories of calls, held against Linux.

**Showed** The host opened one of a file's two names, removed that, and wrote. A job did not see it under the other name, and its own write was a conflict.

**Cause** The directory's watch tells nothing of a removed name, and a file with one link is not polled.

**Fix** The file's own watch also tells of writes.

**Test** `TestAWriteThroughARemovedLinkIsSeen`.

**Cost** A second event for each write to a watched file.
