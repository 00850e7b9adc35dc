# ma2: a stand-in never gave back a kernel that was too large to save

**How it showed.** A host with a process of 250 MiB and 800 MiB of disk was restarted. Every instance came `up`, but the kernel stayed in a keeper, and a new guest of that keeper's host waited for memory for good.

**Found by** a model that tested ten real machines at c3ad71be.

**Cause.** A hand-back asked for a checkpoint, and waited for it. Nothing may wait for a checkpoint without end, since one can be refused for as long as its process lives.

**Fix.** Once it has been refused for 2.5 s, the kernel's own instance replays the log as a warm standby, and the kernel is transferred when that has caught up (`replica/recall.go`).
The stand-in tells it which messages the peers have committed. Otherwise it would hold all that the kernel had ever sent.
A census of files, which cannot do without a checkpoint, now fails and names the kernel.

**Test.** `TestAKernelThatCannotBeSavedIsHandedBack` in replication/sim, and `TestARecalledStandbyKeepsOnlyWhatItsPeersLack`.

**Cost.** A replay is no faster than a kernel that computes, so that must lose as much time as it has run unsaved. It loses it in rests of 0.1 to 0.7 s, and answers its mail meanwhile.
In the simulator, after 3 s of work, an idle kernel was home 6 s after its stand-in ran, and a busy one after 18 to 25 s. Neither stood still for more than 53 ms at the transfer.
On the real programs, a guest of 250 MiB that had printed 1 GiB was home 6 s after its host had started. Its output paused for at most 0.12 s, and the standby held 90 MiB beside the guest.
To transfer at once would be simpler, but stops the kernel and all that wait for it for the whole replay, which was 20 s on the real machines.

**Not mended.** A leader whose checkpoint has rotted, and that has no room for another, leaves a backup that needs it `catching up` until it has. To give up its own copy would leave one good disk and no running machine.
