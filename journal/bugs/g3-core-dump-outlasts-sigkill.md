# g3: SIGKILL could not end a process that was writing a core file

**How it showed.** A process with 16 TiB of sparse memory aborted, and was still writing its core file 25 seconds after SIGKILL.

**Found by** the search for bugs at a93e484.

**Cause.** A dying process dropped SIGKILL, and the dump never looked for one. It also passed over holes page by page, beyond any limit.

**Fix.** The process's mood notes SIGKILL even when it is dying, and the dump ends at its next stride of 64 MiB. It passes over runs of holes at once, and stops where the limit is.

**Test.** `sigkill_ends_a_core_dump`, in guest/tests/meddle.c, which `TestEachCase` simulates.

**Cost.** One more field in the mood.
