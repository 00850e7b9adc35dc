# w1: the largest of the last three hosts got half of the kernels

**How it showed.** Four hosts had 5, 3, 2 and 2 of 12 kernels. After one loss they had 6, 3 and 3, and the loss of the first stopped the chip.

**Found by** a model that tested many hosts at 0b1bbdee.

**Cause.** On four hosts each kernel has one free host, so the place of its backups decides where it goes. `lopsided` saw the danger, but `level` only evened the load, and moved nothing.

**Fix.** A host that would get too many of another's kernels gets backups of those (`mover.evenLosses`), in the first layout and in every plan, and `levelBackup` does not undo that. Backups alone always suffice: the three that are left have room for 3 × ⌊(K−1)/2⌋ kernels, which is at least K from eight on.

**Rejected.** A lower cap on the quotas would leave a large host idle. To change places with a backup on three hosts would put two seats on one host for a while.

**Test.** `TestUnequalHostsComeDownToThreeThatBearALoss` in replica.

**Cost.** A large host keeps some more backups. The shares are as they were.
