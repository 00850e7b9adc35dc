# az1: a hard link into /dev/shm barred an upgrade and a restore

**How it showed.** After `ln /dev/shm/f /tmp/f` on 0.1.0 or 0.2.0, `upgrade` and `up --from` failed with "making /tmp/f: EXDEV".

**Found by** a model that tested upgrades and backups at 8e51c2cd.

**Cause.** Since [ak3](ak3-link-leaves-a-read-only-mount.md) no link enters or leaves `/dev/shm`, and an archive's files are made by a guest.

**Fix.** That guest asks for such a link with flags of its own, `abi.LinkAcrossShm`, which need `CAP_SYS_ADMIN`. Copying was the other way, but the names would no longer be one file.
A later link from a name of that file is judged by the name's side of the border.

**Test.** `TestLinksIntoDevShmAreCarried`.

**Cost.** For root, one value of `linkat`'s flags is not `EINVAL`. Whether such a file can be stored depends on the name that the archive has first.
