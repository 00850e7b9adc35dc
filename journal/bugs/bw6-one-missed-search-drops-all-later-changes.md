# bw6: one rename during a search dropped the changes of all files below it

**Found by** a model that tested the fix of bp3 at 23eeaeaa. No release had it.

**Showed** A job's changes of modes waited. The host had removed the first file, and moved 40 others below `x`. While `attach` searched for the first, the host renamed `x`. None of the 40 got its mode, with status 0 and no message.

**Cause** A search passes over a queued directory that it cannot open. The fix of [bp3](bp3-attach-searches-for-each-removed-file.md) still counted that search as whole, and took each file that it had not met for gone.

**Fix** That change is undone: each missing file has its own search.

**Rejected, by reading**
- To distrust a search only if a queued directory has gone. That misses a move into a directory that has been read.
- To compare each directory's ctime after the search. Where times are coarse, a rename in the same tick as an earlier change does not show.
- To watch each directory during the search. Watches run out, and do not report another machine's renames.
- To search until two searches agree. Two renames can hide a tree from both.

**Test** None, since none of the code stays. The script that showed it passes.

**Cost** bp3 is open again.

**Left** By reading, a rename during a search can still hide the one file that is then sought, as before the fix of bp3.
