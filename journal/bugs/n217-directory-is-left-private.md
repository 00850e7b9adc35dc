# n217: a copy-back left a directory at mode 700 after one failed `stat`

**How it showed.** A job removed files from a directory of mode 755, which stayed. One `stat` of it in the client failed with `EIO`. `exec` ended with 0, said nothing of that, and left the directory at 700.

**Found by** an independent tester, with calls that fail.

**Cause.** The failure gave a mode of 0. The directory was opened up as one that shuts its owner out, and had no mode to go back to.

**Fix.** The copy-back fails there, and the chip keeps the job.

**Test.** `TestADirectoryThatCannotBeLookedAtKeepsItsMode` in internal/client.

**Cost.** None.
