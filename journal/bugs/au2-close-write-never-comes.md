# au2: `IN_CLOSE_WRITE` never came after a rename or a lost server

**Found by** a model that tested live folders after the fix of aq2, which caused it.

**Showed** The host wrote a file and closed it a while later. If it was renamed before or just after the close, or the server was restarted in between, a job waited for that event for ever. A file with two names got it at each write instead.

**Cause** The server forgot that a close was due at any report with no write, and a new one never knew. A move erased the close from a name's story. A second name had no story.

**Fix** The server keeps that mark until it reports a close, and all names of a file share the news. A story keeps a close that came before the loss of the name. A `List` names the files whose close is due, and a server that does not know them asks Linux whether they have a writer.

**Left** By reading: no close is told if it comes after the file's removal, under a name that comes and goes between two looks, or in a directory that has yet to be listed. Where a new server can take no lease, it tells the close at once.

**Tests** `TestAWatchIsToldWhatTheHostDoesToNames`, `TestAWatchIsToldOfACloseAfterALostServer`.

**Cost** A story has 16 bits, and a `List` one more field. While anything is watched, the gateway goes through a directory's names for each `List`.
