# bv4: a test read a file before it was made

**How it showed.** `TestGdbConnectsToTheEmulator` failed once, with an error of `grep` in its output.

**Found by** a model that ran the tests at 1ab65d8f.

**Cause.** A command in the background opens its own stderr, so the first `grep` could come before that.

**Fix.** The script makes the file first.

**Test.** The test itself.

**Cost.** None.
