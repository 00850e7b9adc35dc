# bh3: any process that had stdin open made `while read` crawl

**How it showed.** Under `timeout`, 20,000 lines that had taken 1.3 s were not done after 40 s. So it was if another process had opened the file for itself. No release had it.

**Found by** a model that tested the fixes of the streams.

**Cause.** [A second fix of K25](../another-reader-of-stdin.md#who-may-hurry) had every read wait for the host if `/proc` showed such a process.

**Fix.** That fix is undone. `kcmp` would tell descriptions apart, but nothing tells a wrapper from a reader that has yet to read.

**Test.** `TestAJobThatAloneReadsStdinNeedNotWait`. **Cost.** K25's 125 was back.

**Since.** A wrapper [can be told](../another-reader-of-stdin.md#only-a-job-that-is-alone-hurries) by its being an ancestor that only waits.
