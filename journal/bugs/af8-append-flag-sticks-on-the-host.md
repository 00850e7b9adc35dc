# af8: `O_APPEND` stayed on the host's description

**How it showed.** A program of `rookery riscv64` set it, wrote and cleared it, and the caller's next write still went to the end. It came with the fix of v2, and no release had it.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** The client set the flag for a write, and cleared it only at the next.

**Fix.** It writes with `RWF_APPEND`, and never sets the flag.

**Test.** `TestAnInheritedDescriptorIsTheHostsOwn`, "appends for a while".

**Cost.** None.
