# ay8: a directory is missing after two folders have changed places

**Found by** a model's random stories of calls, held against Linux.

**Showed** On overlayfs, once, a job could not enter a new directory of its folder.

**Cause** Not shown. The directories of an earlier story had been removed, so two new ones may have had the ids of two folders that were still cached, the other way round. Two renames that swap a folder and its parent give the same error on ext4.

**Test** It is [open](../../test/open/ay8-folders-swap-places). No fix was tried. Until there is one, the stories leave their directories behind.
