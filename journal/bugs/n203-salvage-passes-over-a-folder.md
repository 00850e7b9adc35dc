# n203: `salvage` passed over a folder that it was given, in silence

**How it showed.** A `STATE` folder of a host that had joined after the first folder's host last ran was not read, and its kernels were called lost. Nor was a second folder of one host.

**Found by** an independent tester.

**Cause.** The folders were looked up by the hosts that the first one knew.

**Fix.** The decrees of all folders are learnt first, and every folder is read. One whose host is still unknown, since it is of another history, is named as left out, and the status is then 1.

**Test.** `TestSalvageReadsAHostThatTheFirstFolderDoesNotKnow` in test.

**Cost.** None.
