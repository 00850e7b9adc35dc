# d10: a flipped bit in members.json left kernels that could not be recovered

**How it showed.** One bit of one host's members.json was flipped. The host ran by another placement, and after a restart four kernels stayed leaderless.

**Found by** the search for bugs at a93e484.

**Cause.** members.json, vote.json and chip.json had no checksum, and rosters are compared by length.

**Fix.** Each has a checksum (`hostfile.WithSum`). The decrees are kept twice, and a damaged copy is passed over and written anew; with no good copy the host refuses to start. A damaged vote counts as lost, and is recalled. A damaged chip.json is not believed (see [n9](n9-one-bit-of-the-description.md)).

**Test.** `TestEveryFlippedBitIsFound`, `TestADamagedRosterIsNotBelieved`, `TestADamagedDescriptionIsRefused`.

**Cost.** The three files have a field `sum`, and cannot be edited by hand. There is a members.copy.json, and so a second sync for each decree.
