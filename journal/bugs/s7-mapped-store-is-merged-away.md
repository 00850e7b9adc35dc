# s7: a job's store through a mapping was merged away

**Found by** a model that tested live folders at 0b1bbdee.

**Showed** A program on the host had a file open for writing. The job wrote `busy`, the host `idle`. The job read that, touched the file, stored `busy` and synced. The host kept `idle`, and the status was 0.

**Cause** The server merges a page of stores against its view of what the chip has. Only changes of bytes brought that view up to date. The touch carried the news of the chip's new version, and the store that followed it was compared with the old view, so it looked like no change.

**Fix** Every change, of any kind and for both of its targets, aligns the view first (`alignViews`). A Target also says if the file's last change went through another folder, since two servers that have each lost track of the version cannot tell that from it.
Three like it were mended: a shared file's view was dropped at random among more than 16 written files, after which whole pages overwrote the host's stores; a view grew with each rewrite of one page until it was dropped;
and a cut or a hole took away a store of the host's that had moved no time.

**Not chosen** Deleting the merge. Writes to different bytes of one file are promised to be both made, and databases rely on it.

**Left** A file with no view is judged by its version alone: after a server's death until the chip has fetched it again, or beyond 64 MiB of a job's changes. A page of the job's stores that races with an undated store of the host's to that page can then overwrite it.

**Tests** `TestAStoreIsMergedAgainstWhatTheChipHasNow`, `TestAViewEndsWithAChangeThroughAnotherFolder`, `TestACutKeepsAStoreThatTheChipHasNotSeen`, `TestASharedFileKeepsItsViewAmongManyOthers`.

**Cost** A server keeps up to 64 MiB of the changes that it has made, now of appends too. The bound was 256 MiB, but was seldom reached.
