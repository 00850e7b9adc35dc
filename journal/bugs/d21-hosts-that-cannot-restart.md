# d21: two ways in which a good host refused to start again

**How it showed.** A drained founder's machine served another chip, and a member would not start. A smaller replacement with `--host-memory` could not be resumed by the same command.

**Found by** the search for bugs at a93e484.

**Cause.** Every founder was greeted, and any quarrel was fatal. The flag was compared with the founder's figure.

**Fix.** Hosts that have been removed are not greeted, and no quarrel is fatal while another host of the same chip answers. A host keeps its own figure, which the flag is compared with. It tells that in its pulse, and the pools are made from it.

**Test.** `TestARemovedHostsMachineMayServeAnotherChip`, `TestASmallerReplacementResumes`.

**Cost.** chip.json has `own_memory`.
