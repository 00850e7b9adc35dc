# n150: instances had a receipt open for writing together

**How it showed.** `TestInstancesShareNothingWritable` failed once on a crowded host, naming a `.checked` file of the translation cache. No result was wrong.

**Found by** that test.

**Cause.** All who waited for one check of a large file had its receipt open for writing. The test saw that only if it looked during a check, which is made once a minute.

**Fix.** They open it only to lock it, and the one that has checked replaces it. Samples for the translator are still appended to a shared file, as docs/design.md says, which is open for one write.

**Test.** `TestAReceiptThatOthersHaveOpenIsNotWritten` in internal/hostfile.

**Cost.** One rename for each check.
