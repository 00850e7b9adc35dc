# ta1: `up --from` replaced a chip that a plain `up` had made meanwhile

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** A file that a job had synced was gone, and every command gave 0.

**Cause** The restore looked for a chip only at its start, and `up` and `host` took no lock that it held. Its last check passed any chip as an upgrade's old one.

**Fix** Whoever makes a chip in place shares the folder's `MakerLock`, and a restore has it alone from its first look to its end. It looks again before its commit, for an earlier release's `up`. Other commands say that a restore is under way.
`Up` and `host` also look again, under their locks, whether the folder has the same chip. They could start a supervisor in the one that an upgrade had just moved in, or write their description over its own. Those of earlier releases still can.

**Test** `TestNoChipIsMadeInAFolderThatIsBeingRestored`. Those second looks have none of their own.

**Cost** One lock when a chip is made.
