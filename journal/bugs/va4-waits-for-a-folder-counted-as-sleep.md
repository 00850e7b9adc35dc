# va4: a child's waits for its folder counted as sleep

**Found by** a model that tested the ends of jobs at c3ad71be.

**How it showed.** A job's last child held a log, and called `mkdir` and `rmdir` in the folder for 25 s. It was given up after 12 s: with 125 under `exec`, and with 0 under `riscv64`.

**Cause.** `judge` asked whether the child had run before it asked what the child waited for. So one that ran a little between waits for the server had dozed, which costs six times as much as work.

**Fix.** The rule was missing, and two guesses stood for it. Only a wait that has said that it is for an event or a time is sleep. A census that finds any other spends nothing. The conduct `doubtful` and its 30 s are deleted.
Under `riscv64`, a patience that has gone on work now gives 125. A sleeper that is killed still leaves the program's status, as 0.4.0 promised: under ctest every leftover holds its leaked log.

cr1 had declined this rule, since an idle wait that forgot its mark would hold a job for ever. `TestEveryIdleWaitLetsItsJobEnd` tries 32 kinds, each on its object's kernel and on another. None lacked it.

**Test.** `TestAJobWaitsForItsLastStage/that_mostly_waits_for_its_folder`.

**Cost.** A leftover that holds a log and calls on its folder without end holds its job for a minute: see [od5](od5-a-server-with-workers-held-its-job.md).
