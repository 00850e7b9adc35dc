# af3: a descriptor read bytes that its `fstat` denied

**How it showed.** Under `rookery riscv64 prog 3<log`, while the host appended, `fstat` and `pread` were behind what `read` had given. It came with the fix of v2, and no release had it.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** Reads went to the host's description, and the other calls to the folder's copy.

**Fix.** The client says when the file has changed since its last call, and the folder then catches up before the call returns.

**Test.** `TestAnInheritedDescriptorIsTheHostsOwn`, "a growing file".

**Cost.** A check of the folders at the first call, and after each change.
