# ac8: a carried job passed --host-memory

**How it showed.** After `up --from`, an idle chip held 900 MiB under a limit of 400, for one `--save-image` job.

**Found by** a model that tested the operator's tools at 0b1bbdee.

**Cause.** The job's records were bytes of its kernel's state, which never move into chunks.

**Fix.** They are an ordinary file, which a job writes and leaves to the imported one, as for [its own files](../carried-files.md). A file of the store was rejected: its second copies are bounded by a quarter of the disk, and a job's results cannot be made again.

**Test.** `TestACarriedJobIsBoundedByTheDisk`.

**Cost.** One more job for each that is imported.
