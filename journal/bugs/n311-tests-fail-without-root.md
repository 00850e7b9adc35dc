# n311: some tests fail without root (fixed)

**How it showed.** At a90b674, as `nobody` on 2 cores, all steps of `./test.sh` passed but the last, in which 7 tests failed: TestABackupThatIsCopiedOverACrashIsRefused TestABackupOfARunningChipThatIsCopiedOverItsEndIsRefused TestABackupOfKeepersThatWasRefreshedIsRestored TestABackupThatIsCopiedOverALaterStateIsRefused TestAttachLeavesWhatIsNotItsOwnInAFailedClientsFolder TestAFailedClientsFolderStaysUntilAttachHasAllTheFiles TestAttachClearsAwayAfterAClientThatFailed.

**Cause.** Those of backups copy with `cp -a` over files that are read-only. Those of a failed client cannot remount their tmpfs.

**Fix.** The backups are copied with `cp -af`. The tests of a failed client went with the old design of folders, but their successors failed alike: `mount -o remount` passes back
the tmpfs's `uid=`, which the user namespace does not know. They use `--options-mode ignore`. What does need root is skipped by name.
