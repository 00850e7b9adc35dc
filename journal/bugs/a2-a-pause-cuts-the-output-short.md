# a2: a pause of one instance cut a job's output and its log short

**How it showed.** A script logged itself with `exec > >(cat | tee build.log)`, and the instance of `tee` was paused just before the script's last 1,000 lines. Both stdout and the log had one line, with status 0 and no word.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Cause.** Once the first process had ended, the others got 250 ms by the anchor's clock, whether or not their kernels could run.

**Fix.** The anchor takes a census of the job (`proc.Census`), again and again, while the output is held or a file of its folders is open for writing. A census has no end while one of the job's kernels does not run,
and it follows each waiting call to where it is served, so it tells a process that sleeps from one that is held up, and finds when it will wake: by a timeout there, or by one of its timers. Only time in which the processes get on, or sleep by their own choice, counts against a patience
(`internal/kernel/job/linger.go`). When that runs out, the user is told what is dropped. `--timeout`, `kill` and Ctrl-C end the wait, with a status that is not 0.

Waiting until nobody holds the output, as `ssh` does, would need no patience at all. But a server that is left running would then hold its job for ever, and nothing that a kernel can see tells a server from a slow last stage.
So a stage that works for over a minute after the first process has ended, or sleeps for over ten seconds, is still cut.

At first that left a note and status 0, and a file that the stage had half made passed for finished in the next make. Now the status is 125 if any of the processes could have gone on: it ran, had a time to wake at, or waited for stdin.
Only those that wait for something else from outside the job, as an idle server does, leave it 0. A file that is open for writing when the job's files are listed comes back dated 1970, with a note, unless it is such a server's ([n66](n66-idle-servers-file-is-dated-1970.md)).

**Tests.** `TestAJobWaitsForItsLastStage`, `TestAHalfMadeFileDoesNotPassForFinished` and `TestAServerDoesNotHoldItsJob` in internal/kernel; `TestTheLastStageOfALogIsWhole` on a real chip.

**Cost.** A job with a folder ends two rounds of messages later, and only when every kernel that it has been on runs. One that leaves a server on its output ends 1 to 60 s later, and not 0.25 s. `jobs` shows it as running meanwhile.
If that server has a timer, the job ends with 125 and saves no image, unless the server writes only to `/tmp` or `/dev/null`. So does a script that leaves a long `sleep` on its output, as a watchdog does. Such a server's log in a folder of the job is dated 1970 too, and if it replaces an earlier one, make builds again as in [a3](a3-backdated-edit-is-not-built.md).
