# aq8: a watch ended though its file still had a name

**Found by** a model that tested live folders at 6d5399bb.

**Showed** After `ln d/f g; rm d/f` on the host, a watch of the file got `IN_DELETE_SELF`. 0b1bbdee did not have it.

**Cause** The new count of links was taken in before the loss of the name, which then passed for the last.

**Fix** A loss is not the last while the folder has another name. A watched file with other links is searched for.

**Left** If the link is in a directory that no job has listed, and both calls fall between two looks, the watch still ends.

**Tests** `TestAWatchIsToldWhatTheHostDoesToNames`, `TestAWatchFollowsAFileThatHasAnotherName`.

**Cost** That search.
