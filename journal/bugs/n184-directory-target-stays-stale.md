# n184: a target that is a directory can stay stale

**How it showed.** With `out: in/a; mkdir -p out; cat $< >out/a; touch out`, `make` ends with 0 and leaves `out/a` old, in each of these stories. With a file as the target all pass.
- A job that overlaps the build writes the source after `make` has ended. Linux builds that, and so did a93e484.
- The link `in` is pointed elsewhere during the build.
- The source is saved during the build, and the next job comes through another store. That job is even told that it sees all outputs as out of date.
- The source is saved during the build, and the host runs the next `make`.

**Found by** an independent tester of the fix of [n111](n111-stale-directory-target.md).

**Cause.** That fix raises an edit above the directory, in the store that knows of it. Wherever outputs are lowered instead, a directory is not among them: `out/a` sinks, and `out` keeps its time.

**Fix.** A directory moves with the outputs where nothing can be waiting to be made from its names (`targetsAround`).
- One that the job has made, or whose names it has left the same, is dated before a missed edit on the host, with the files that recipes wrote in it. Other stores go by that too.
- One that the job has made is shown as older than the target of a link that was changed meanwhile.
- A directory that another job has made is not raised past the edits of a job that ran no recipe, if it listed none, or if the traces show that no listing went into them.

**Test.** `TestMakeSeesAnEditBeneathADirectory` and `TestASearchDoesNotHideAnEditFromADirectory`.

**Cost.** Such a directory comes back with an earlier time.

## Still open
`test/open/n184-directory-target-stays-stale` has the four stories with a directory that was there, or an editor that has listed one and edits by a pipeline. Each has a twin with the rule `list: out`, where `list` is out of date and would no longer be so if `out` were lowered, or not raised.
The last story of the test is one. To lower such a directory together with all that is older gives the order that raising its source alone would, and that was [n168](n168-link-raises-a-stale-product.md). On the host it would take other times for the host's own files.
The test also has a directory that another store has built, whose source then gets an old time: the folder's attribute puts only files out of date. That was found last, and no fix was tried.
