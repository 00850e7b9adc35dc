# ai3: a new file that was linked at once had no `IN_CLOSE_WRITE`

**Found by** a model that tried to break the fixes of live folders, before their release.

**Showed** The host wrote `spool/n` and linked it elsewhere. A job that waited for its close got nothing.

**Cause** The fix of [y2](y2-rewritten-file-is-told-as-a-move.md) took any new name with several links for a `link` call.

**Fix** A name's story says whether the server saw a write there.

**Tests** `TestAWatchIsToldWhatTheHostDoesToNames`.

**Cost** None.
