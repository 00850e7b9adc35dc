# ax5: no `IN_CLOSE_WRITE` for a file that the host moved in while it was open

**Found by** a model that tested live folders at 8e51c2cd. 0b1bbdee told the close too early.

**Showed** The host wrote a file outside the folder, renamed it into a watched directory, and closed it. The job got only `IN_MOVED_TO`.

**Cause** A close was awaited only for files whose writes the server had seen. The gateway also ignored all of an arrival's story but the move.

**Fix** The server asks Linux whether a file that was moved in has a writer, and then looks for a close that has come meanwhile. The gateway tells the rest of the story.

**Not chosen** To report every close: the server's own writes cause them too.

**Left** Linux tells only of the user's own files on a local disk. An open and a close with no write, as by `: >>f`, give no event.

**Test** `TestAWatchIsToldOfTheCloseOfAFileThatWasMovedInOpen`.

**Cost** One open and one brief lease for each file that the host renames in a directory in use.
