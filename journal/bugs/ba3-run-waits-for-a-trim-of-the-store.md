# ba3: `run` could take a minute to end on a much used store

**Found by** a model that fixed the events of live folders, as one stall of a test. Another showed it again at 8e51c2cd.

**Showed** 9 of 1,080 short jobs on crowded cores took 30 to 76 s, where most took under 10. Their results were right.

**Cause** It has nothing to do with folders. In the one that was profiled, the supervisor was in `Store.TrimIfDue`, which the first `run` to end in each minute makes.
The store had 142,417 links from chips that tests had removed. Those of trees stay until `rookery image prune`, and each trim unfolds all their trees.

**Fix** The trim runs in a process of its own, `_trim`, with no stream of the command's. The command waits half a second for it, so on a small store nothing outlives it.
A command of `--connect`, which had the same wait, starts its trim when it has connected. `image prune` waits for such a trim, where it would have refused after 2 s.

**Not chosen** To give the trim up after some time: a large store would then never be trimmed. To remember what has been unfolded: a second record of what is needed, whose mistakes would remove files.

**Test** `TestRunDoesNotWaitForATrim`, in which a FIFO holds the trim up.
