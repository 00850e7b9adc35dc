# aj3: `cp` died of an ignored SIGINT

**How it showed.** In a script's background, or after `trap '' INT`. It came with the fix of s20, and no release had it.

**Found by** a model that tested the fixes of af1 to af12.

**Cause.** The fix of af7 covered only SIGHUP.

**Fix.** `cp` asks for neither if it is ignored.

**Test.** `TestACopyUnderNohupOutlivesAHangup`.

**Cost.** None.
