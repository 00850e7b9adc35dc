# K10: a later change hides a stale read

**How it showed.** A carried job had read a file that the host had changed before. The host changed it again before `attach`, which then named nothing.

**Found by** a model that read the code of the export, before 0b1bbdee.

**Cause.** The check has only the file's last ctime.

**Fix.** Only in part. A file that was made or replaced in the absence, as most editors do it, is now known by its birth time. Two writes in place leave no trace of the first, and nobody watches the folder meanwhile. Tried on paper and rejected: the mtime, which another carried job's changes set to a time in the same span; and calling every later change a conflict, which would fail each job whose source was edited after its end.

No rule can do better. One write after the read, and two writes around it, leave the same archive and the same inode. The first is no conflict, so the second cannot be one.
The harm that the check is for does not follow either: the second write dates the source after the read, so `make` builds again unless that write fell within the very step, as on Linux.

**Test.** `TestWhatACarriedJobUsedIsFoundUnderTheHostsNames`.

**Ended** in 0.4.0: a job [no longer reads](../no-server-no-progress.md) while its folder is away (`TestAJobWaitsForItsFolder`). The check stays for what earlier releases have archived.

**Cost.** None.
