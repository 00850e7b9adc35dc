# kc1: an `up` during `give-up` lost confirmed writes

**How it showed.** While `give-up` salvaged, an `up` on another host started the instances again. A job had then synced 1,067 appends, and the new chip had 135. The status was 0. c3ad71be does the same.

**Found by** a model that tested the operator's tools at 34875b96.

**Cause.** The instances were stopped by the holds of `fault`, which `up`, `fault restart` and a host's start all lift. Nothing looked at them again.

**Fix.** A chip is ended only if none of its instances has run since its disks were saved. The stop marks each hold, and any lifting or new hold loses the mark. The marks are checked just before the end, and on one machine again under the folder's lock. Otherwise the command ends with 125, and the next salvages anew.

To refuse `up` while any host has the `GiveUpLock` was the other option. A host that is cut off would not know, and the lock is also held while the question waits, when starting a host is just what should be done.

**Test.** `TestAChipThatHasRunSinceItsSalvageIsNotGivenUp`. Its first version failed once by chance: it wrote its file with all three hosts up, and the one disk that it kept lacked the last entries, as `give-up` warns. It now writes with another host down.

**Cost.** One more round of calls. On several hosts the check and the end are two rounds, so a `give-up` that is suspended just between them still misses an `up`. A host that does not answer the check is not waited for: a first version refused then, and failed `TestAGiveUpThatIsRunAgainWaitsForTheHostsToFound`.
