# n292: a client that made a line anew passed for dead, and lost its job

**How it showed.** On a crowded machine, `TestPromisesOnHosts` once ended a job with "the attachment has expired" while hosts came and went, 24 s into the run. Promise 5 allows a client two minutes.

**Found by** that test. Its logs were not kept, so the cause was found by reading. A test of that cause gives the same error.

**Cause.** When a client learns of a decree, it hangs up each line that has been silent for a second, and dials again. An instance takes a closed socket for the client's death, and the kernel then waits only 2 s.
A new line can take longer than that.

**Fix.** A line that is given up stays open until the next one to that instance has got through (`Attachment.connected`).

**Test.** `TestClientOutlastsASlowNewLine` in internal/instance.

**Cost.** A client can keep one idle connection to each instance that it has used, until either ends. No format or protocol has changed.

An attack confirmed the cause: without the fix, leaders were told 524 times in 21 runs of the check that a living client was gone. It also found the fix incomplete: see [n304](n304-old-line-closes-too-soon.md) and [n299](n299-relay-passes-for-a-death.md).
