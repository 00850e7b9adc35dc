# bd1: while a lead shrank, `make` missed an edit

**How it showed.** The clock had been set back. A job wrote an output, a source was edited two seconds later, and eight seconds after that the next job saw the source as eight seconds older than the output. No fault was needed. 0b1bbdee has it too.

**Found by** a model that fixed av1, when a test for bd2 would not fail.

**Cause.** When the distance between the clocks changed, the server told all files' times again. But the gateway saw the same versions, and ignored that. So cached files kept times by the old distance, and edited ones got times by the new.

**Fix.** Each `Stat` says by how much its times are shifted, and a cached file takes them if that has risen. It falls only when the host's clock is set back. Then the cached times have the truer order, and stay.

**Test.** `TestAnEditIsBuiltThoughTheLeadHasShrunkSince`, in test, and the audit's scene `clocks` with seed 12483109.

**Cost.** While a lead shrinks, a job's start recalls the attributes of the folder's cached files. A job that is running in the same folder sees their times move too: see [bd2](bd2-fault-moves-times-under-make.md).
