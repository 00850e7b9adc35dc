# xa6: a walk of a folder with many links or directories killed every job

**Showed** A `stat` of 400,000 hard-linked files, or empty directories, on a host of 1 GiB got the processes of all jobs killed. 530 MiB stayed in use afterwards.

**Found by** a model that tested one host at its limits at c3ad71be.

**Cause** Eviction left out directories and files with several links, their inodes were made without asking for room, and a dry pool did not evict.

**Fix** Each name of a linked file can go dormant, and the host is asked about it when it wakes. Waking asks for room. A dry pool has the gateway sweep its tree. Directories go once no running job can know them, so a walk of more than fit is refused.

**Test** `TestAWalkOfALargeTreeKillsNobody`, `TestOnlyWhatIsInUseOutlastsASweep`, `TestADormantLinkShowsWhatWasWrittenByAnother`, and the `short` runs of the random folder tests.

**Cost** See [the decision](../a-folders-cache-asks-first.md).
