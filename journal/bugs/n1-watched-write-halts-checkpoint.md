# n1: a checkpoint during a watched write that was cut short halted its kernel

**How it showed.** `TestSIGKILLEndsABrawl` met it in 4 seeds of 250: "codec: type *errors.errorString is not registered".

**Found by** `TestSIGKILLEndsABrawl`.

**Cause.** While anything is watched, a call keeps its result until the watchers have been told. For a write that a signal had cut short that was `errCutShort`, which could not be saved.

**Fix.** That error has a registered type. The kernel's other plain errors are never kept between steps.

**Test.** `watched_write_that_is_cut_short`, in guest/tests/meddle.c, which `TestEachCase` simulates.

**Cost.** None.
