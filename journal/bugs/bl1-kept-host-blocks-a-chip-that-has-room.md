# bl1: a lost host was never removed, though the hosts that would get its seats had room

**Found by** a model that tested the latest fixes at e8b4d6ed. It came with the fix of [aw2](aw2-removal-leaves-half-of-the-seats.md).

**Showed** Six kernels ran on five hosts. One was lost, and its instances went to two full disks. Then one of those hosts was lost. It stayed `unreachable`, and four kernels waited for a quorum, though two hosts had 2.4 GiB free.

**Cause** The removal was put off if any unsound seat lacked room. But one more copy makes a quorum, and the lost host's own seats can be that copy.

**Fix** It is not put off if some host has room for the instances that it would get. The controller measures those against `Census.Needs`, and says so in `Change.Fits`. A kernel with no quorum has no leader to tell its size, so every sound seat tells its own (`Seating.Held`).

**A failed attempt** The first form brought aw2 back on real hosts. It had two mistakes, which a trace of later runs showed. It took an unsound seat that is not `Cramped` for one that fits, but one on a full disk was not. And it went by the smallest copy of each kernel, but a sound seat may still be empty.

**Left** One cramped seat still puts the removal off, though another unsound one might fit. A seat's own size includes garbage that a leader would drop, so a disk that would only just fit the rest counts as full. The seats go where they make the load even, not where there is room.

**Test** `TestALossThatLeavesHalfOfTheSeatsIsPutOffOnlyIfNoCopyFits`.

**Cost** One more question to those hosts, only before a removal that would be put off.
