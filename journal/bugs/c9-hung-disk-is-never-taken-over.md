# c9: a leader whose disk hung was not taken over

**How it showed.** Instance 0's own disk was frozen. Its kernel stood still for two minutes, though both keepers were well.

**Found by** the search for bugs at a93e484.

**Cause.** The engine waited in the write of a checkpoint, while the loop, which with `power` need not touch the disk, went on answering probes.

**Fix.** A kernel's own seat gives up its id when one write of a checkpoint has been under way at ten looks a second apart, or when the kernel has waited for one sync at thirty (`replica/hung.go`).
A backup then takes over as after a restart. A stand-in never gives up so.

**Test.** `TestALeaderWhoseDiskHangsIsTakenOver` in internal/sim hangs the sync. The simulator cannot hang a write; that was tried with `fsfreeze`.

**Cost.** A disk that all three seats share, and that stops for so long, costs a replay.
