# v8: `--timeout` dropped what a job had already sent

**Found by** a model that tested clients and connectors at 0b1bbdee.

**How it showed.** A slow server got 128 KB of 8 MB and a reset, with no note.

**Cause.** The client did not wait for its gateway after a timeout.

**Fix.** It waits as after `kill`, for at most 63 seconds, and says so if it gives up or is interrupted.

**Test.** `TestATimeoutLetsOutWhatAJobHadSent`.

**Cost.** A command that has timed out can last that much longer.
