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
**One case is left, and is no regression.** If both copies are *missing* from a folder that is otherwise kept, the host takes the chip for one that has had no decrees. If it starts before it hears the others, an emptied keeper again takes four of its six seats for empty. A folder that is wholly emptied is safe. No loss was played, and no fix was tried.
