# st1: another job missed a job's latest output in their folder

**How it showed.** One job printed to `>log` in its folder, and then told a second job so through `/tmp`. That one read `log` by name, and missed the last line in 9 rounds of 30, with no fault.

**Found by** a model that compared [one file by two roads](../one-file-two-roads.md#a-second-search) with the host.

**Cause.** Only a job's own processes, and its visitors, know that a name is one of its streams. A sign that goes through the folder or a lock there waits for the output. One through `/tmp`, a volume or a socket does not.

**Fix.** As a job starts, each file of its folders that an output goes to lists that output, until the job is forgotten (`fs/printers.go`). Such a file's attributes are not relied on, as a restless one's are not.
Its home has the output written and the folder checked before each read, `stat` or change of its bytes. That is the wait of `spec/aliases`, made by the home for a caller that does not know the alias. `spec/printers` is its model.

| option | verdict, by reading |
|---|---|
| Have each print wait for the host while another job has the folder | All tests that run side by side under `riscv64` share one folder, and would pay a round trip for each write. A job's start would wait for the others' anchors |
| Have prints wait from another job's first use of the file | One `ls -l` would slow a build's log for good |
| **List the outputs at the file** | Only those who use that file pay |

At first each read waited for all that had been printed, so `grep` never reached the end of a log that kept growing, as an independent tester found.
Now it waits only for prints that have returned, and for 200 ms after it a print returns only once the folder has it. That `grep` takes 0.35 s.

**Tests.** `TestAnotherJobsUseOfAnOutputFollowsWhatWasPrinted` and `TestAJobReachesTheEndOfAnothersOutput`.

**Cost.** Two messages for each output that is in a folder. A message to the printer's anchor for each use of that file, which waits for a stopped client.

**Left.** An output that the host moves into the folder after its job has begun is not listed, and loads from a mapping do not wait.
