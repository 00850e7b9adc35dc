# K44: a backup brought revoked keys back

**How it showed.** A key that was revoked after a backup opened the restored chip.

**Found by** the manual of 0b1bbdee, which listed it as a limit.

**Cause.** Only the chip's state knew of the revocation.

**Fix.** `user revoke` also records the public key in each host's store. A host refuses such a key and has the kernels forget it, and an import leaves the user out. Rejected: a file beside the chip's key, which is often read-only; and restoring no user at all, which breaks what 0.2.0 promised. Machines that have none of the stores cannot know, and the manual says what to copy.

**Test.** `TestARevokedKeyStaysRevoked`, for an archive and for copies of the state folders.

**Cost.** `user revoke` asks each host once.
