# n52: instances shared a file that they could write

**How it showed.** That test failed, naming `claims/roll`.

**Found by** `TestInstancesShareNothingWritable`.

**Cause.** The fix of [p4](p4-take-over-needs-a-whole-checkpoint.md) has each living instance lock a byte of that file, and opened it for writing.

**Fix.** It is opened only for reading, which is all that such a lock needs.

**Test.** That test, which is unchanged.

**Cost.** None.
