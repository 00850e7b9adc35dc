# de2: a job's children lost their output after a minute of work

**How it showed.** `sh -c 'work & echo first'` ended with 125 once `work` had run for a minute, or slept for ten seconds, and dropped what that printed later. The manual gave it as a limit, since [a2](a2-a-pause-cuts-the-output-short.md).

**Cause.** A patience, so that a server could not hold its job. It was a guess: nothing tells a server that keeps waking from a slow last stage.

**Fix.** The job waits for as long as any of those processes can go on by itself or by its stdin, as the reader of a pipe does on Linux. That first held for a process that only wrote the folder too, which was wrong: see below.

| option | verdict |
|---|---|
| End the command with the first process, and let another carry the output on | It is what Linux does for a file. But `run` must leave no process, and the job's changes must be on the disk when the command returns. Not built |
| Wait for idle servers too | The manual promises that they leave the status 0, and they have nothing to lose by themselves |
| Wait for sleepers in every case | Ctrl-C of `sleep 1000 & wait` would need a second one. And a test that leaves a sleeper would hang `rookery riscv64 >log`, where qemu-user returns. Those two keep the ten seconds |

**Test.** `TestAChildKeepsItsOutputHoweverLongItTakes`, `TestTheEmulatorAwaitsASleeperWhereAPipesReaderWould`, and three cases of `TestAJobWaitsForItsLastStage`.

**Cost.** A job that leaves a server with a timer on its output no longer ends with 125. It waits, as `$(...)` and `ssh` do.

## The fix went too far
**How it showed.** `nohup server >log 2>&1 &`, with the log in the folder, held its job for ever, and so did `sleep 1000 &` before a shell's `exit`. Linux returns at once from both. Only a terminal was told why, so a CI log showed a silent hang.

**Fix.** Only an output is awaited without limit. A writer of the folder has the old patience again, with its note and its 125. A second patience is never spared: when it runs out, stderr gets one line with the holders' names. So no job that ended well before has a new line.
A terminal on which a process has ever called `tcsetpgrp` has had an interactive shell, and is awaited for a second.

| option | verdict |
|---|---|
| Return at once, with 0, from a writer of the folder | `tee log` would lose its end, and the job would pass |
| Never await a terminal | `exec` has one by default when it is typed, so `sh -c 'work & echo first'` would lose its output again. A script there waits, and says so |
| Tell a shell's background job by its process group | `timeout` and `setsid` make groups in scripts too |
| Name the lowest pid | It may be a server that holds nothing. One census looks at the descriptors instead |

**Test.** `TestAServerWithItsLogInTheFolderDoesNotHoldItsJob`, `TestAShellOnATerminalLeavesItsBackgroundJobs`, `TestAJobSaysWhichProcessHoldsItsOutput`, `TestOnlyALongWaitNamesItsProcess`.
