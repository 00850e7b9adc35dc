# n279: a directory that could not be dated kept a wrong time, with status 0

**How it showed.** With `EIO` from the `utimensat` of a directory, the copy-back ended with 0 and the chip forgot the job. The directory had the time of the copy-back, and not the job's.

**Found by** a look into the wrong time that an attack had seen on a top folder, which was [n281](n281-failed-client-moves-the-top.md).

**Cause.** Every error of that call was ignored, since only a directory's owner may make it.

**Fix.** Only those are ignored that say that it is refused or not supported, or that the directory has gone. Any other fails the copy-back, as a failed `chmod` does, and a chip that stays up keeps the job for `attach`.

**Test.** `TestADirectoryThatCannotBeDatedIsNotPassedOver`, in internal/client.

**Cost.** A job now ends with 125 on a file system that always answers so with `EIO`. Its files are in place all the same.

**Attack.** Directories of other owners and read-only ones, without root, came back as before on ext4, tmpfs, overlayfs and two FUSE file systems. So did immutable and append-only ones, and a read-only mount above a writable one. An idmapped mount did not: [n301](n301-unmapped-owner-fails-the-copy-back.md).
