# t5: carried changes were made twice

**How it showed.** With an export between the `attach` of two carried jobs of one folder, appends were doubled and removed files came back.

**Found by** a model that tested export, upgrade, salvage and prune at 0b1bbdee.

**Cause.** Each job has the folder's whole journal, and only a file in the client's state folder said how much of that had been made.

**Fix.** The chip keeps that record, by the journal's id, and gives it to one client at a time. An export writes it into the job's `Folder`. The folder's path is no longer a part of the key, so a folder that has moved does not get the changes again. An upgrade from 0.2.0 takes over the files of `collected/`; it cannot find those of other hosts, or of an `attach --dir`.

**Test.** `TestCarriedChangesAreMadeOnce`.

**Cost.** A commit for every 4,096 changes, and for each sync. A second client waits for the first, where it was refused.
