# k28: the last of `RLIMIT_AS` was given twice, and counts in `status` fell

**How it showed.** Both were admitted in the journal. **Found by** their authors, by reading.

**The limit** had been mended already: changes that a limit bounds take turns (`MeasureToChange`). `only_one_thread_gets_the_last_of_a_limit`, in guest/tests/answers.c, now shows that.

**Cause** of the other. A `status` that found the file of greatest counts locked showed its own, and did not record them. A later one, during a take-over, showed less.

**Fix.** There is no lock. Each `status` maps the file, and raises each count with a compare-and-swap.

**Test.** `TestCountsDoNotFallAmongManyStatuses`, in internal/chip.

**Cost.** None.
