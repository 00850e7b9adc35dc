# of9: a key on a stalled mount stopped every job

**Showed** A job in a local folder hung, because `user add` had once written a key to a network disk.

**Found by** a model that tested this round's fixes of which file a path means.

**Cause** ya8's fix read every noted key before each job.

**Fix** The table of mounts tells, with no call on the path, whether it leads through FUSE or a network file system. The server looks at such a key only when it first meets that device. To look only beneath the job's folders lost: it misses bind mounts, and all is beneath the folder of `rookery riscv64`.

**Test** `TestAKeyIsFarIfItsWayCanStall`, `TestAFarKeyIsLookedAtOnlyOnceItsDiskIsMet`.

**Cost** A command whose store has notes reads its table of mounts. A job cannot rename the directories above such a mount.

**Left** The server finds such a key by its path, so it misses one on a mount beneath the folder that only the client's namespace has.
