# Seats moved to a disk that was too small

**How it showed.** `hosts remove`, or `hosts add` of a small disk, gave up good copies for seats that could not catch up. Kernels stayed a copy short, writes failed, and the command never ended.

**Found by** a model that listed the limits in the documents and the journal of 0b1bbdee.

**Cause.** No plan looked at the room. The manual called that a limit.

**Fix.** Leaders tell what a new seat would copy, and the controller puts off any plan by which a host would grow into its reserve (`replica/growth.go`, `chip/shortage.go`). A command that waits for such a plan fails, and takes back a wish to remove.
Hosts that share a disk are added up. The old disks of a host that returns count as free, and stranded seats count for nothing, or w3 would be back. The controller judges and not the command, since a host may be started long after `hosts add`.

**Test.** `TestSeatsDoNotMoveToADiskThatIsTooSmall` in test.

**Cost.** A refusal takes about 5 s. A lost host's seats still move: they are a copy short either way, and no host could be added while it was a member. Files that grow during a move are not foreseen.
