# K45: a revoked key still opened a host that reached no kernel

**How it showed.** A host that had admitted a user went on giving that user its store and its status once it was cut off, for as long as the calls kept coming. While the registrar was blocked, a revoke ended no connection.

**Found by** a model that listed the limits in the documents and the journal of 0b1bbdee.

**Cause.** A host took a key for good until a kernel said otherwise.

**Fix.** A kernel's word now holds for a second, from when it was asked for. An RPC that finds it older has it renewed first, or is refused. `user revoke` waits that second after the last kernel has answered.
A host also ends a key's connections once its store has recorded the revocation (`control/chip/users.go`).

**Test.** `TestARevokedKeyOpensNoHostThatIsCutOff` and `TestARevokeEndsConnectionsWhileTheRegistrarIsBlocked` in test.

**Cost.** A user's RPCs cost up to one attachment a second on each host. `user revoke` takes 1.1 s longer. While no kernel runs, only the administrator gets a status.

**A wrong first try.** The greeting needed the lease too, so a user's new job failed during an outage where it had waited. A model that tested the fix found that (am3). The greeting is now exempt.
