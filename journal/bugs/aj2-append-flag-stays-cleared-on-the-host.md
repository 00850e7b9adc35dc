# aj2: `O_APPEND` stayed cleared on the host's description

**How it showed.** A program of `rookery riscv64` cleared it, wrote and set it again, and the caller's later writes no longer appended. No release had it.

**Found by** a model that tested the fixes of af1 to af12.

**Cause.** The fix of af8 mended only one direction.

**Fix.** The client never changes the host's flags. Such a write goes through a second description.

**Test.** `TestAnInheritedDescriptorIsTheHostsOwn`, "no appends for a while".

**Cost.** None.
