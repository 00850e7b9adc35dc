# n195: fresh files were shown as years old, and removed for that

**How it showed.** One job wrote `logs/today`. The next ran `cp -p config.default config`, which was a year old. A third ran `find logs -mtime +30 -delete`, and that removed the log. All ended with 0, and nothing was said.

**Found by** an independent tester.

**Cause.** An old time must not hide an edit from `make` ([a3](a3-backdated-edit-is-not-built.md)), so all outputs that were first made after such a file were shown as older than it.

**Fix.** An output keeps its time if a job made its name, no recipe wrote it, it is not compiled, and its inputs have no changed file and no other output (`standsApart`).

**Test.** `TestAnOldTimeLeavesOtherResultsYoung`.

**Cost.** A target that was first written by hand, without reading its source, is not built again after an edit with an old time. Nor is it on Linux.

## Still open
What a recipe wrote, or a job that had read the changed file or an output, is still shown as old (`test/open/n195-fresh-files-are-shown-old`). So is all that sinks for a changed link, or for a doubt of the attribute.
With the rule `results: config`, that is a3, and `results` must be older than `config`. To raise `config` instead is wrong if that is an old product which was put back. To raise it together with all else, in the same order, would make old files look fresh, and was not tried.
