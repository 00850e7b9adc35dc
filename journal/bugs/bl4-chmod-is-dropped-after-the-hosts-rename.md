# bl4: a waiting `chmod` or `utimensat` by path was dropped if the host renamed the file

**Found by** a model that tested changes that wait for `attach`, at e8b4d6ed. 0.2.0 has it too.

**Showed** A job with no client gave a file a mode and a time. Then the host renamed the file. `attach` ended with 0 and said nothing, and the file had neither.

**Cause** A new server searched only for the files of appends, and for those that were held. For any other change of attributes it took a missing name to mean a removed file.

**Fix** It searches for the file or directory of every change of attributes. Unless that was held, it lets go of it after the one change.

**Not chosen** To keep the descriptor, as for an append: a `>` that follows the `chmod` would then empty an editor's backup.

**Second fix** [Nothing is searched for](../no-search-in-folders.md). Such a change is named, with status 125.

**Tests** `TestAttributesForAFileThatMovedWithNoServerAreNamed`, `TestAnOpenFileThatMovesAsItsServerDiesIsNamed`.

**Cost** The status is 125 also if the host has removed the file.
