# aq2: `IN_CLOSE_WRITE` came while the host was still writing

**Found by** a model that tested live folders at 6d5399bb.

**Showed** A job that waited for that event read a half-written file. The real close gave none.

**Cause** The gateway made one up for each new version.

**Fix** A story says whether a writer has closed the file, or may yet. The server then reports the close though nothing else has changed. One is made up only where no watch has seen anything.

**Tests** `TestAWatchIsToldWhatTheHostDoesToNames`.

**Cost** One more report for a file that is closed late.
