# e19: a job redirected a mount
**Showed:** with `--dir p --mount p/out:/out`, a job made `p/out` a link to another folder of the host, and its changes to `/out` went there.

**Cause:** a folder was known only by the path that the user gave, which was followed anew after other folders had been copied back, and again by `attach`.

**Found by** the search for bugs at a93e484.

**Fix:** each path is resolved once, before the job. `Start` keeps the real path, which is only ever opened with no link followed, and all of the copy-back goes by descriptors from there.
`attach` refuses a path that has come to have a link in it, unless `--dir` or `--mount` says where the folder is. No job can remove or replace a name on the way to one of its own folders:
that is a conflict (internal/client/limits.go).

**Test:** `TestAJobCannotRedirectAMount`. **Cost:** `Start` has a new field, `Ways`.
