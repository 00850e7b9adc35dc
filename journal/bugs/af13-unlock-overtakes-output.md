# af13: the release of a lock overtakes output (open)

**How it showed.** With its client paused, a job printed to `>>out` under a lock of its folder. The next holder's line came first. Four busy jobs with no fault did not show it. 0b1bbdee has it too.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** Output goes through the client, and the release through the folder's server. Only a use of the stream's own name waits for the output.

**Fix.** Not tried. A lock is also released by the last `close` and by an exit, where the description does not know its job's streams. It would have to carry them from the `open`.

**Test.** test/open/af13-unlock-overtakes-output.

**Cost.** None.
