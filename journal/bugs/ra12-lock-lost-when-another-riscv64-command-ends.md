# ra12: a test's lock was lost when another `riscv64` command ended

**How it showed.** With other groups than their chip, one command's end gave the host another command's lock. Some commands also said that a file "was written again".

**Found by** a model that tested live folders at c3ad71be.

**Cause.** The first such command served the host's files to all of them, and its locks and its ledger ended with it.

**Fix.** They have a background server, as `exec` has. A client that serves a folder itself, since its host is lost, has a keeper of its locks as any server has.

**Test.** `TestALockOfAnEmulatedProgramOutlastsAnother`.

**Cost.** See [kept-locks.md](../kept-locks.md).
