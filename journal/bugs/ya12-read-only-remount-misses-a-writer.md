# ya12: a read-only remount missed a writer of another namespace

**Showed** In over half of 200 rounds both the remount of a tmpfs and an `open` for writing in another namespace succeeded.

**Found by** a model that tested the unchanged programs before 0.5.0.

**Cause** The census of writers left nothing behind, so an `open` passed between it and the change.

**Fix** The tmpfs's anchor takes all the steps. It first has every kernel hold back the calls that would begin to change that tmpfs, and lets them go when the remount is made or refused. `spec/mounts` does not model remounts, and was not extended.

**Tests** `a_remount_and_another_namespaces_writer_never_both_succeed` in `guest/tests/mounts.c`.

**Cost** A read-only remount of a tmpfs takes three more rounds to all kernels, for which its writers wait.
