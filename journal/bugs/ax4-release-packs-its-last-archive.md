# ax4: a release archive took in its predecessor

**How it showed.** `release.sh`, run twice in `deploy/`, made an archive of 57 MB that held the first, of 28. An editor's `docs/jobs.md~` was shipped too.

**Found by** a model that tested the clients at 8e51c2cd.

**Cause.** The patterns `deploy/rookery*` and `docs/*.*`.

**Fix.** The patterns name each kind of file by its ending. Asking git would make the archive depend on a checkout, which was ap7.

**Test.** `TestAReleaseDoesNotDependOnGit` leaves both kinds of file in the tree between its two builds.

**Cost.** None.
