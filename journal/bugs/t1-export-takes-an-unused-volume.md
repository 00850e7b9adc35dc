# t1: an export took an unused volume

**How it showed.** After `volume create` and `export`, the volume's first `--user` job got EACCES.

**Found by** a model that tested export, upgrade, salvage and prune at 0b1bbdee.

**Cause.** The proxy is a job of root's, and mounted every volume, so it was the first.

**Fix.** The list of volumes says which have no top directory. Those are not mounted, have no entry in the archive, and are only created by the import. An upgrade from 0.2.0 first mounts all volumes of the copy as a user that nobody is, and drops each top that has that owner.

**Test.** `TestEverythingGoesThroughBackups`, `TestEverythingGoesThroughUpgrades` and `TestSharedFilesGoThroughGiveUps`.

**Cost.** None. A volume that 0.2.0 has already given to root stays root's.
