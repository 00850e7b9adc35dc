# aq1, aq3: an open file was reached by its name in another folder

**Found by** a model that tested live folders at 6d5399bb.

**Showed** The host moved a log from the folder of a finished job to a new job's, and made another in its place. Once the new job's open file had lost its name, its appends went to that other log, with status 0 (aq1). A file that a job of an outer folder had moved out missed the host's later writes (aq3).

**Cause** An idle folder keeps its names, and nothing brings them up to date. `folderOf` and `hasLeft` went by any name in any folder.

**Fix** An open file is reached through the server that holds it, and has left as soon as that folder has no name for it. Another folder serves only if there is no descriptor, and only while it has a job.

**Tests** `TestAnOpenFileIsNotReachedByItsNameInAnIdleFolder`, and `pastStories` in `TestRandomCallsComeOutAsOnLinux`.

**Cost** None.
