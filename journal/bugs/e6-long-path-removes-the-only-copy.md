# e6: a long path lost the only copy of a file
**Showed:** a job moved a source below a path of 4,096 bytes. The old name was removed from the host, the new one was not made, and the status was 0. A slightly shorter path
stopped the copy-back half-way, and no job could start in that folder again.

**Cause:** the survey skipped such a path with only a note, and still listed the removal. The client and the store used whole paths in places.

**Found by** the search for bugs at a93e484.

**Fix:** the host's side goes by descriptors, and has no limit. The survey lists paths of up to 32 KiB and 2,048 names, since each change holds its whole path in the kernel's memory.
If a file is past that, or is withdrawn, `Done.Partial` says so. Then nothing is removed in any of the job's folders, replaced files are kept in `.rookery-old-N`, no image is saved,
and the status is 125. Removals also wait until the files of all folders are in place, and not only those of their own.

**Test:** `TestALongPathLosesNothing`. **Cost:** a new field in `Done`.
