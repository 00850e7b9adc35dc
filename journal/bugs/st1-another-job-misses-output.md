# st1: another job misses a job's latest output in their folder

**How it showed.** One job printed to `>log` in its folder, and then told a second job so through `/tmp`. That one read `log` by name, and missed the last line in 9 rounds of 30, with no fault.

**Found by** a model that compared [one file by two roads](../one-file-two-roads.md#a-second-search) with the host.

**Cause.** Only a job's own processes, and its visitors, know that a name is one of its streams. A sign that goes through the folder or a lock there waits for the output. One through `/tmp`, a volume or a socket does not.

**Still open:** test/open/st1-another-job-misses-output. A right answer can be had, and neither way to it has been built.

| option | verdict |
|---|---|
| Have each print wait for the host while another job has the folder | Small. But all tests that run side by side under `riscv64` share one folder, and would pay a round trip for each write |
| Put the aliases in the inode's attributes, by the host's number, at the gateway | The better one. Each job's open, `stat` and read then meets them, and `Context.Aliases` can go |
