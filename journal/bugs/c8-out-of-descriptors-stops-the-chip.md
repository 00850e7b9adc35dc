# c8: many clients made both keepers fail for good

**How it showed.** Under a limit of 160 open files, 160 clients came and went. Both keepers said that their disks had failed with "too many open files", and stayed so.

**Found by** the search for bugs at a93e484.

**Cause.** Clients could take every descriptor, and an instance started again by itself only after a full disk.

**Fix.** A client whose socket has one of the highest descriptors is hung up on, and tries again or goes through another seat. Those are kept for the chip: twelve for each instance and 64 more, or half of all.
An instance whose disk has failed in any way starts again as soon as it can write.

**Test.** `TestClientsCannotTakeAllDescriptors` in internal/instance, and `TestAnInstanceThatFailsAtEveryStartSlowsDown` in test.

**Cost.** Clients beyond that number wait. An instance whose disk takes a write, and then fails again, restarts after a second, and from the fifth time in a row ever more slowly, up to 32 s.
