# ba3: `run` can take a minute to end on a much used store (open)

**Found by** a model that fixed the events of live folders, as one stall of a test. Another showed it again at 8e51c2cd.

**Showed** 9 of 1,080 short jobs on crowded cores took 30 to 76 s, where most took under 10. Their results were right.

**Cause** It has nothing to do with folders. In the one that was profiled, the supervisor was in `Store.TrimIfDue`, which the first `run` to end in each minute makes.
The store had 142,417 links from chips that tests had removed. Those of trees stay until `rookery image prune`, and each trim unfolds all their trees.

**Fix** None was tried. The trim would have to outlive its command, or remember what it has unfolded.

**Test** `test/open/ba3-run-waits-for-a-trim`, in which a FIFO holds the trim up.
