# n264: an emptied disk passed for good if its instance started while the roster was unreadable

**How it showed.** One host of four was drained. Later a keeper's disk was emptied, and it restarted while its `open` of `members.json` and its copy failed with `EIO`. It took four of its six seats for empty, and the two that
the drain had given it for good. Such a seat is as an old copy, and not a disk that is known to be bad. So with a second bad disk the chip could lose confirmed work where it should refuse. That loss was not played.

**Found by** an attack on the fix of [n231](n231-instance-misses-the-roster.md). Before that fix it needed a later announcement too.

**Cause.** The instance began with the first `Layout`. When it could read the roster, it took the later ones for news, and a seat that has just moved by plan lacks nothing though it is empty. By the code, a supervisor
that started so did the same for whole instances.

**Fix.** An instance or a supervisor that can read neither copy does not start, and is tried again. `down` seals no disk without the roster either.

**Test.** `TestAnEmptiedDiskIsBadThoughTheRosterWasUnreadable` in test.

**Cost.** Each reads a small file once more as it starts. While neither copy can be read, an instance that restarts is down, where it was heard by nobody.

An independent attack started and stopped hosts with a sound roster, with one copy damaged, and with both. With both, `down` stops the chip but fails until the roster is restored.

**The rest.** If both copies were *missing* from a folder that was otherwise kept, the host took the chip for one that had had no decrees. If it started before it heard the others, an emptied keeper again took four of its six seats for empty.
Now a host's folder gets a mark, `no-decrees`, before it gets its description, and loses that only once it has decrees. With neither, nothing starts, as with two damaged copies. `TestAHostThatHasLostTheRosterDoesNotStart` in test shows it.
The mark is no empty roster, since a backup that is copied over a folder would put that in the place of the later decrees. The host does not ask the others either: one that answers may be behind.
It costs one synced file at a host's first start, and such a host stays away until the file is restored or its folder emptied.

An attack killed a founder at each of five files of its first start, and restarted, emptied, added and put back hosts. Each started. One that has lost the mark alone stays away like one that has lost the decrees.
