# s15: a write through an unseen hard link was missed (K15)

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Showed** The host linked `config` to a name outside the folder, and wrote through that. A running job went on reading the old bytes. The manual had this as a limit.

**Cause** Neither call makes an event in a watched directory, and only the last 128 files that were fetched were polled.

**Fix** When a Check or a lock is answered, each file in use has a watch of its own, which tells of a new link, or has just been looked at. Files with several links are polled.

**Tests** `TestAWriteThroughANewLinkOutsideTheFolderIsSeen`.

**Cost** An inotify watch for each file of the directories in use, up to a quarter of the user's for each process that serves. Beyond that, a `statx` of each before every input, signal and lock.
