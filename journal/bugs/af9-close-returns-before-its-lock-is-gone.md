# af9: `close` returned before its lock was gone

**How it showed.** Under `rookery riscv64 prog 3>lock`, a lock by name just after `close(3)` failed now and then. At 0b1bbdee it always did.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** The close was only sent to the client, and the next lock went by the folder's server.

**Fix.** The close of a description that the job has locked waits for the client.

**Test.** `TestAnInheritedDescriptorIsTheHostsOwn`, "a close, and then a lock by name".

**Cost.** A round trip for such a close.
