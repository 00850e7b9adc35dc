# aw2: a kernel stayed blocked though all hosts were back

**Found by** a model that tested many hosts at 8e51c2cd. 0.2.0 has it too.

**Showed** Six kernels ran on six well-filled hosts. Three hosts went, each after the last had been removed, and all came back with their disks. They stayed `joining`, and a kernel waited for a quorum until files were removed.

**Cause** A host could be removed if half of a kernel's seats stayed sound, since half can recover. But they make a quorum only once another seat has a copy, and there was no room for one. A removed host's disk counts no more, and a plan that adds a host needs a quorum.

**Fix** Such a removal is put off while an unsound seat of that kernel lacks more than its disk has free. So the third host comes back as a member, and the others are then taken in as for [w3](w3-returning-host-is-shut-out-of-a-full-chip.md). If it stays away, it is removed once room is made. The rule only forbids steps that `spec/seats` allows.

**A failed attempt** That alone passed in the simulator, where the returning host had room to spare. On real hosts all kernels ran, but the first to return took both stranded instances and fitted neither, and the second took both from it.
So a host whose several instances are all stranded keeps one, in a new tenure (`replica/takers.go`).

Both rules went too far where another host had room. [bl1](bl1-kept-host-blocks-a-chip-that-has-room.md) and [bl2](bl2-instance-stays-on-a-disk-that-is-too-small.md) narrowed them.

**Not chosen**
- `Seating.LacksRoom`, which lapses ten seconds after the last refusal. With no quorum no leader offers a checkpoint, so it would have lapsed before `lost_after`.
- To refuse every removal that leaves half. A chip that has room would then stop for good where it now recovers.

**A refusal that nobody remembers** At first a seat was cramped if it remembered a refusal. If its instance restarted, or three hosts went before any copy was offered, the host was still removed.
Now nothing is remembered. Each seat tells its size and each instance its room, and the census compares what the unsound seats lack of the largest copies with that (`Census.cramped`).
To write the refusal to the disk was not chosen: the disk is full, and it would not cover the second way.
A copy that was half fetched when its leader went counts as not begun, so a disk with room for just the rest counts as full. That puts a removal off only if no other host has room either.

**Test** `TestAHostIsKeptWhileHalfOfTheSeatsWouldLackRoom` and `TestAHostIsKeptThoughNoSeatWasRefusedRoom`, in the simulator.

**Cost** While the removal is put off, no other host can be added or drained.
