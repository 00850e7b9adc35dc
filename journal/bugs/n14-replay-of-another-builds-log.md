# n14: `replay` called the log of an older build corrupt

**How it showed.** Given the bundle of a build with another format, it said that the bundle was corrupt, and ended with 1, which means that the kernel has failed again. **Found by** a tester of the fixes.

**Cause.** A format that is not known fails the same checks as damage does.

**Fix.** A bundle whose log or checkpoint cannot be read is an error, with status 125. If another build made the chip, the error says so, and to replay with that build.

**Test.** The new end of `TestReplay`, in test.

**Cost.** None.
