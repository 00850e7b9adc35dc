# af4: a read of a stdin file gave EINTR

**How it showed.** With a timer whose handler lacked `SA_RESTART`, `read(0)` failed under `<file`. 0b1bbdee had it.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** It waited for bytes as a read of a pipe does.

**Fix.** It is begun again after the handler.

**Test.** `TestAStdinFileUnderExecIsAFile`.

**Cost.** None.
