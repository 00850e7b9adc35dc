# n141: a backup that was copied over a state folder was passed over in silence

**How it showed.** After `cp -a backup/. chip/`, `up` succeeded on three kernels, and the files were those of the later state.

**Found by** an independent tester.

**Cause.** Logs are numbered, so the copy left the later ones beside the backup's, and the later ones win, as they must after a crash.

**Fix.** A chip counts its starts in a file, which the copy sets back, and in a name, which it leaves (`chip/starts.go`). `up` refuses if the name is ahead, changes nothing, and says what to do. A later copy over an earlier one still works.

**Test.** `TestABackupThatIsCopiedOverALaterStateIsRefused` in test.

**Cost.** Two small files in the state folder, and a sync at each start.

**Still open.** A copy that was taken of a running chip, since its last start, is not noticed. Nor is this done for the folder of a host, where such a mixture is one old disk, which must not keep the host from starting.
