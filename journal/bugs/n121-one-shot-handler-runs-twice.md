# n121: a handler with SA_RESETHAND ran more than once

**How it showed.** Three threads on three kernels got the same signal at once, and the one-shot handler ran two or three times. The late reset could also undo a `sigaction` that had returned.

**Found by** an independent tester.

**Cause.** The frame was built from the kernel's copy of the actions. Only then was the home asked to set the default, whatever the action had become.

**Fix.** The thread first has the home exchange a one-shot action for the default (`resetHandler`), and enters the handler that it gets back. If there is none any more, it acts on the signal afresh.
As in Linux, the reset no longer discards a pending signal that it makes ignored.

**Test.** `TestEffectsComeFirst`: the two `one_shot_handler` cases fail without the fix.

**Cost.** The round trip to the home comes before the frame instead of after it. One new message between kernels.
