# n213: `salvage` waited for ever for a file that stayed unreadable

**How it showed.** Both copies of one file of a job's folder gave `EIO`. `salvage` tried it again each second, and never came to the job's results. It came with [n201](n201-unopened-file-reads-as-empty.md): before, that file was named as lost and the rest was saved.

**Found by** an independent tester, with calls that fail.

**Cause.** Salvage reads through a kernel's Disk, which since n201 waits for an unreadable file.

**Fix.** Its Disk gives up (`GivesUp`). The file is named as lost with the reason, and the status is not 0.

**Test.** `TestSalvageGetsPastAFileThatStaysUnreadable` in test, and `TestADiskThatGivesUpDoesNotWaitForAnIndex` in internal/image/store.

**Cost.** After a failure that passes, salvage must be run again. It changes nothing of the chip.
