# za5: two opens that inotify merged hid the host's stores through a mapping

**Showed** A program opened a file twice, closed one descriptor, and stored through a mapping of the other. A job went on reading the old bytes.

**Found by** a model that tested live folders at c3ad71be.

**Cause** The server looked again only at files that it counted as open, and inotify merges equal events. A file that a job had written was not looked at even then.

**Fix** An event only says of which file Linux must be asked. That is done at the next poll, Check or Lock, for each cached file in use, and for all after an overflow. A file with a writer is looked at again and again. One of which Linux cannot tell is looked at as those on overlayfs are, which is now also before a lock.

The question is put by name, through fanotify. A lease would need an open, which is an event: two servers of one directory would have kept each other asking.

**Test** `TestAStoreIsSeenHoweverTheOpensWereCounted`.

**Cost** Three system calls for each cached file that has been opened on the host, also by the server. Without fanotify, a `stat` of each such file before each input, signal and lock. In three runs on a busy machine, a job read 3,000 new files in 0.75 to 0.83 s, and 0.65 to 1.45 s before.
