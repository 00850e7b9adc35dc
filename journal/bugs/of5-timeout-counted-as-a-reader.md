# of5: a job whose client ran under `timeout` could only end with 125

**How it showed.** After `seq 100 | timeout -s KILL 4 rookery exec ...` the job was `blocked`, and `jobs` did not say for what.

**Found by** a model that tested the fix of [va16](va16-a-job-with-no-client-read-ahead.md).

**Cause.** The look for other holders of stdin excused no ancestor. It was also made only once, and its result could be lost with a link.

**Fix.** Wrappers that never read are excused. The look is repeated after pauses that double, and its result is told on each new link. A job that is blocked until `attach` waits for `client`.

**Test.** `TestTimeoutIsNoReaderOfItsCommandsInput` and `TestAJobKeepsTheInputOfWhichItsClientWasTheSoleReader`.
Two tests of a lost link waited for a job that is `running`, though its read now rightly waits for a client. They accept that too.

**Cost.** About 14 looks at `/proc` in the first hour of a job whose stdin has another holder.
