# bt1: an export replaced a dangling link

**How it showed.** The archive took the place of the link, with status 0, and nothing reached its target.

**Found by** a model that tested the operator's tools at 1ab65d8f.

**Cause.** The error of `EvalSymlinks` was ignored.

**Fix.** Such a link is followed. A path that stands for a descriptor, as `/dev/stdout` does, is written through.

**Test.** `TestExportFollowsLinks`.

**Cost.** An export to a descriptor has no draft, and cannot begin anew, as with `-`.
