# oe3: with `--connect`, the keeper of locks outlived its chip by a day

**How it showed.** A chip was removed and made anew at the same address. The host's file stayed locked. A revoked key had the same cause.

**Found by** a model that tested the fix of ra1.

**Cause.** The keeper took a refusal for silence.

**Fix.** It ends on what ends a background server: a refusal, or a chip that has been put back with other hosts.
It also kept the lock of a job that had been killed while its folder was away. The gateway now forgets a lock that nobody has, once the host has all that was changed under it. `spec/keptlocks` has the wrong variant `early-end`.

A `riscv64` client that is killed during `down` is no case of this. The chip takes it for silent, so its job runs, and has its locks, for two minutes after `up`.

**Test.** `TestALockEndsWhenItsKeyIsRevoked` and `TestAKeeperIsWantedOnlyForAHolderOrItsChanges`.

**Cost.** A job that has a lock when its key is revoked is stopped when a new key attaches to it.
