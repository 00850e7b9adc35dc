# af6: `attach` returned before a job's upload had left

**How it showed.** `attach && down && rm -r chip` cut a detached job's last connection short, with status 0. For a connection made during the `attach` it came with the fix of v7.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** `attach` waited only for its own gateway, and the connection was with the one that stays.

**Fix.** The router dismisses a passing gateway only when the one that stays has left, or has not answered a probe for ten seconds.

**Left, by reading.** The notes of the gateway that stays, such as that a peer did not read to the end, do not reach `attach`.

**Test.** `TestAttachWaitsForWhatADetachedJobHasSent`.

**Cost.** `attach` lasts as long as the upload, as `exec` does.
