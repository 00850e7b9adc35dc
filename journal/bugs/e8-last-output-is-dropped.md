# e8: the end of a job's output was dropped when it passed through `tee`

**How it showed.** `exec > >(tee log); seq 170000`, with a reader that was slow to begin, gave 1,048,576 bytes of 1,078,895 in both places, with status 0. A last stage that needed over 250 ms, such as `xz -9`, was cut too.

**Found by** the search for bugs at a93e484.

**Cause, fix and cost** are those of [a2](a2-a-pause-cuts-the-output-short.md). No time counts while the output has no room and has not grown.

**Tests.** `TestAJobWaitsForItsLastStage/behind_a_slow_reader` and `/that_writes_only_a_file`.
