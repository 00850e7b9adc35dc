# bv2: a test wrote to a client that had rightly ended

**How it showed.** `TestAClientOfARemovedChipLeavesTheNextAlone` failed once with a broken pipe.

**Found by** the project's tests, at e1197cc9.

**Cause.** The test continued a stopped client, and then gave it input. The client could notice the new chip and end in between.

**Fix.** The input is written while the client is stopped, so it is now always there to be misdelivered.

**Test.** The test itself.

**Cost.** None.
