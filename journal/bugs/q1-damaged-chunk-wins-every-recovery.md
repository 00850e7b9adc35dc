# q1: one damaged chunk kept a stopped chip from ever coming up

**How it showed.** `up` never returned after four bytes were changed in a chunk that only the leader had. It won a recovery every 5 s, and gave way again.

**Found by** a model that tested the core on one host at 0b1bbdee.

**Cause.** The greatest log wins a recovery, and each round made that one greater. Its backups could join only by copying the chunk, though their own logs would have made it again.

**Fix.** A seat reports that its checkpoint lacks a chunk which no other seat has given. If the round can bear another bad disk, that seat counts as one, as an absent seat does, so `spec/recovery -absent` covers it. It keeps its files, and catches up from the winner.

**Rejected.** To discard the log, as for a damaged chain. If the one good copy is on a seat that is only away, that turns a wait into a refusal.

**Test.** `TestARecoveryPassesOverTheOnlyCopyOfAChunkThatHasRotted` in the simulator: 3, 5 and 8 kernels, stopped, killed or without power.

**Cost.** The first recovery may still go to the damaged seat, which takes 5 s.
