# n72: a `--connect` job with no files started on a lost image

**How it showed.** As [n49](n49-jobs-start-on-a-lost-image.md), from a machine that is no host. The job got `EIO`.

**Found by** a tester of many hosts.

**Cause.** The image was checked only by the errand that secures a job's files.

**Fix.** The check is an errand of its own, which every such job asks for.

**Test.** `TestALostImageIsKnownFromOutside`.

**Cost.** One more call to a host for each `--connect` job.
