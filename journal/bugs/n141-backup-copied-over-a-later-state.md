# n141: a backup that was copied over a state folder was passed over in silence

**How it showed.** After `cp -a backup/. chip/`, `up` succeeded on three kernels, and the files were those of the later state.

**Found by** an independent tester.

**Cause.** Logs are numbered, so the copy left the later ones beside the backup's, and the later ones win, as they must after a crash.

**Fix.** A chip counts its starts and stops in a file, which the copy sets back, and in a name, which it leaves (`chip/starts.go`). `up` refuses if the name is ahead, changes nothing, and says what to do. A later copy over an earlier one still works.

On a host such a mixture is one old disk, which must not keep it from starting. So it waits, and says why, only until it hears of a member whose folder is no mixture. If the backups were copied over all, none starts.

**Test.** `TestABackupThatIsCopiedOverALaterStateIsRefused`, `TestABackupOfARunningChipThatIsCopiedOverItsEndIsRefused` and `TestHostsWaitIfABackupWasCopiedOverAllTheirFolders` in test.

**Cost.** Two small files in the state folder, and a sync at each start and stop. A greeting has one more field. A host with a mixture goes on waiting if all the members that it knows have been replaced, until it is given an empty folder.

**Still open.** A copy of a running chip is not noticed if there has been no start or stop since, as after a crash with no `down` ([test/open](../../test/open/n141-live-backup-over-a-crash)).
Only a name that is newer than the copy can give it away. A count that went up every few seconds would narrow the gap and not close it, and would keep an idle chip writing, so it was not built.
