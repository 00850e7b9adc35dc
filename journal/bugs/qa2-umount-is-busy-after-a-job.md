# qa2: `umount` of a folder was busy for a moment after its job

**Found by** a model that [tried to break 0.4.0](../trying-to-break-0.4.md#after-77dde77d), about once in 20.

**Cause** The command returned before the server had heard that the folder was idle. And the news of the last closes came after that, for which the server opened the folder again.

**Fix** The last client waits until the server has closed the folder, or has heard that another job has it (`folder_wanted.go`). The news of a close opens nothing.

**Left** It waits two seconds at most, since a stopped server or kernel must not keep a command that has its results.

**Test** `TestAFoldersDiskCanBeUnmountedAfterItsJob`, which now unmounts at once, 30 times. **Cost** None that showed: 40 runs of `exec --dir . cat a` took 3.29, 2.72 and 2.81 s, and before it 3.37, 3.00 and 2.86 s, in turn on three loaded cores.
