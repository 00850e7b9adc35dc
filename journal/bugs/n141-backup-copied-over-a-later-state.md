# n141: a backup that was copied over a state folder was passed over in silence

**How it showed.** After `cp -a backup/. chip/`, `up` succeeded on three kernels, and the files were those of the later state.

**Found by** an independent tester.

**Cause.** Logs are numbered, so the copy left the later ones beside the backup's, and the later ones win, as they must after a crash.

**Fix.** A chip counts its starts and stops in a file, which the copy sets back, and in a name, which it leaves (`chip/starts.go`). `up` refuses if the name is ahead, changes nothing, and says what to do. A later copy over an earlier one still works.

On a host such a mixture is one old disk, which must not keep it from starting. So it waits, and says why, only until it hears that the others' folders are in order: see [n175](n175-one-good-folder-frees-the-mixed.md). If the backups were copied over all, none starts.

**Test.** `TestABackupThatIsCopiedOverALaterStateIsRefused`, `TestABackupOfARunningChipThatIsCopiedOverItsEndIsRefused` and `TestHostsWaitIfABackupWasCopiedOverAllTheirFolders` in test.

**Cost.** Two small files in the state folder, and a sync at each start and stop. A greeting has one more field. A host with a mixture goes on waiting if all the members that it knows have been replaced, until it is given an empty folder.

## A copy of a running chip
**How it showed.** The copy was taken while the chip ran, and copied over the folder after a crash, with no start or stop in between. `up` succeeded with the later state.

**Cause.** Only a name that is newer than the copy can give it away, and none had been counted.

**Fix.** Each instance counts every file that it makes, in a file and in a name under `counts/`. A later log is such a file, so there is no gap, and an idle chip writes nothing. If no file has been made since, the copy replaces all, and the chip is put back.
`up` now looks even if the supervisor still runs, and so does `fault restart` on one host.

**Test.** `TestABackupThatIsCopiedOverACrashIsRefused` in test.

**Cost.** A small write and a rename for each new log or checkpoint file, and with durability `power` one sync more. With `crash` that count is not synced, and is not believed after a reboot, when the logs are in doubt anyway.
