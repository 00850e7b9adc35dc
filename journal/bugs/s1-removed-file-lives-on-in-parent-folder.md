# s1: a removed file lived on in an overlapping folder

**Found by** a model that tested live folders at 0b1bbdee.

**Showed** `exec --dir . ls build`, `exec --dir build make`, `rm build/out` on the host, and `exec --dir . make -C build`. That said "up to date", with status 0.

**Cause** The chip has one tree for both folders, but a server reports only differences from what it has itself told. The inner one was idle at the removal, and the outer one had never told of `out`.

**Fix** Differences count only while the chip has no names there from another folder, since this one's last whole listing (`isKnownTo`). Otherwise the directory is listed whole, for running jobs too. That holds for listings that are packed.

**Tests** `TestANameThatCameByAnotherFolderGoesWhenTheHostRemovesIt`.

**Cost** Jobs that take turns in overlapping folders list their common directories whole.
