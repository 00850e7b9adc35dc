# n311: some tests fail without root (open)

**How it showed.** At a90b674, as `nobody` on 2 cores, all steps of `./test.sh` passed but the last, in which 7 tests failed: TestABackupThatIsCopiedOverACrashIsRefused TestABackupOfARunningChipThatIsCopiedOverItsEndIsRefused TestABackupOfKeepersThatWasRefreshedIsRestored TestABackupThatIsCopiedOverALaterStateIsRefused TestAttachLeavesWhatIsNotItsOwnInAFailedClientsFolder TestAFailedClientsFolderStaysUntilAttachHasAllTheFiles TestAttachClearsAwayAfterAClientThatFailed.

**Cause.** Those of backups copy with `cp -a` over files that are read-only. Those of a failed client cannot remount their tmpfs. Any others were not looked into. No fix was tried.
