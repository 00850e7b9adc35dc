# n184: a target that is a directory can stay stale

**How it showed.** With `out: in/a; mkdir -p out; cat $< >out/a; touch out`, `make` ends with 0 and leaves `out/a` old, in each of these stories. With a file as the target all pass.
- A job that overlaps the build writes the source after `make` has ended. Linux builds that, and so did a93e484.
- The link `in` is pointed elsewhere during the build.
- The source is saved during the build, and the next job comes through another store. That job is even told that it sees all outputs as out of date.
- The source is saved during the build, and the host runs the next `make`.

**Found by** an independent tester of the fix of [n111](n111-stale-directory-target.md).

**Cause.** That fix raises an edit above the directory, in the store that knows of it. Wherever outputs are lowered instead, a directory is not among them: `out/a` sinks, and `out` keeps its time.

**Fix.** None has been tried.

**Test.** `test/open/n184-directory-target-stays-stale`.
