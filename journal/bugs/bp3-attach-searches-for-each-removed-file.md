# bp3: `attach` searches the folder for each removed file

**How it showed.** A job with no client changed the modes of 2,000 files, which the host then removed. With 3,000 directories, `attach` had not ended after 25 s. It had taken 2 s.

**Found by** a model that tested the fix of bl4.

**Cause.** That fix looks through the whole folder for each such file, in case it has been moved.

**Tried and undone.** A search kept the ids and paths that it had met, for the changes that followed. A file counted as gone if a search of the whole folder had missed it. 64 removed files then took one search, and not 128. But one rename during that search dropped the changes of all files below it: [bw6](bw6-one-missed-search-drops-all-later-changes.md), which has the repairs that were weighed. bl4's fix stays, since that bug gave a wrong result.

**Not chosen.** To resume one walk: a directory that is renamed while it is queued would be missed. To read the whole folder at once: one rotated log would cost that.

**Fix.** [Nothing is searched for](../no-search-in-folders.md).

**Test.** `TestOnlyWhatIsHeldOrWatchedIsLocated`, `TestAttributesForAFileThatMovedWithNoServerAreNamed`.
