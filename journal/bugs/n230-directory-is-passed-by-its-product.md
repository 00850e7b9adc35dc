# n230: a product was raised past the directory from whose earlier names it was made

**How it showed.** While a job was held, a source was saved, a job of another store built, and a source was removed. The first job then had a conflict. Every later `make` of its store ended with 0, and left the product that had the removed source in it.
No fault is needed, nor a second store: the host can build.

**Found by** the audit, once, in its scene `edits` (seed 729185269). Replayed on its own, the story ended stale thirty times of thirty.

**Cause.** The job's side of the conflict is an output that is newer than all the rest, so what had changed was raised above it. The files went in one row, the other build's products after the edit. The directories went in another, from the same start.
So a product ended up a few microseconds after a directory that the host dates later. A directory that had got its old names back was not raised at all.

**Fix.** Directories with other names are raised in one row with the files. So is any other directory that the host has changed since one of those files was written (`stirredSinceAnAlteration`).

**Test.** `TestDirectoriesAreRaisedInOrderWithFiles`, and `TestTheLastMakeIsACleanBuildAfterConflicts`: no seeded story had left a file behind in a conflict.

**Cost.** None that is known.

An independent attack played 26 stories with a directory as a target or a source. Three more end stale now, as on Linux: the host or another store has built the directory, and its source gets an old time ([n184](n184-directory-target-stays-stale.md#still-open)). They were right only if that edit came within the second of the last version.
