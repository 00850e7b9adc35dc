# e22: listing a job's changes took memory that no limit counts
**Showed:** a job with `--memory 64m` made 100,000 empty files, 1,900 directories down. Listing them took a chip with `--host-memory 700m` to 1,100 MiB.

**Cause:** the survey kept the whole path of each change, and copied the list once at each level. The sender kept each path again, for hard links.

**Found by** the search for bugs at a93e484.

**Fix:** the survey keeps a tree of names (internal/kernel/fs/findings.go), and a path is built only when its change is about to be sent. What is left is a few hundred
bytes for each changed name, whatever its depth. That is not counted either, but is of the order of what the name itself is counted for. The client, which
`--host-memory` does not cover, still keeps whole paths.

**Test:** `TestASurveyTakesNoMemoryForDepth`. **Cost:** none.
