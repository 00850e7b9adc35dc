# de2: a job's children lost their output after a minute of work

**How it showed.** `sh -c 'work & echo first'` ended with 125 once `work` had run for a minute, or slept for ten seconds, and dropped what that printed later. The manual gave it as a limit, since [a2](a2-a-pause-cuts-the-output-short.md).

**Cause.** A patience, so that a server could not hold its job. It was a guess: nothing tells a server that keeps waking from a slow last stage.

**Fix.** The job waits for as long as any of those processes can go on by itself or by its stdin, as the reader of a pipe does on Linux. After three seconds a terminal shows why.

| option | verdict |
|---|---|
| End the command with the first process, and let another carry the output on | It is what Linux does for a file. But `run` must leave no process, and the job's changes must be on the disk when the command returns. Not built |
| Wait for idle servers too | The manual promises that they leave the status 0, and they have nothing to lose by themselves |
| Wait for sleepers in every case | Ctrl-C of `sleep 1000 & wait` would need a second one. And a test that leaves a sleeper would hang `rookery riscv64 >log`, where qemu-user returns. Those two keep the ten seconds |

**Test.** `TestAChildKeepsItsOutputHoweverLongItTakes`, `TestTheEmulatorAwaitsASleeperWhereAPipesReaderWould`, and three cases of `TestAJobWaitsForItsLastStage`.

**Cost.** A job that leaves a server with a timer on its output, or on a file of its folders, no longer ends with 125. It waits, as `$(...)` and `ssh` do.
