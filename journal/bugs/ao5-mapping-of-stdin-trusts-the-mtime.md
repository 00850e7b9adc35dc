# ao5: a new mapping of stdin trusted the mtime

**How it showed.** It had old bytes if the job had kept the file's size and set its time back. It is the rest of af10.

**Found by** a model that tested the fixes of aj1 to aj6.

**Cause.** The fix of aj5 compared the mtime.

**Fix.** It compares the host's ctime.

**Test.** `TestAStdinFileUnderExecIsAFile`.

**Cost.** None.
