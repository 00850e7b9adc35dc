# aj1: two `attach`es of one stdin file got the same input

**How it showed.** Two detached jobs that each read a line got 1 and 1, with status 0. It came with the fix of v5, and no release had it.

**Found by** a model that tested the fixes of af1 to af12.

**Cause.** A job went on from the offset that its first client had seen. That is right after a lost client, which has read ahead, but `--detach` reads nothing.

**Fix.** After `--detach`, an offset that has moved begins a new input.

**Test.** `TestAttachLeavesTheOffsetOfALoopAlone`.

**Cost.** None.
