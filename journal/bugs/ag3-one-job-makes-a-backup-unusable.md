# ag3: one uncollected job made a whole backup unusable

**How it showed.** `export` ended with 0, and `up --from` refused the archive, for a job that had renamed a directory above a mount, used `/host`, or made `/root` a link. It came with the fix of t2, and no release had it.

**Found by** a model that tested the operator's tools at 6df93649.

**Cause.** The job that makes the files again had mounts in their way: volumes at their first paths, `/var/tmp` and `/host`. Its writer took the image for its root, which also has mount points, and entered `/root` as it does the chip's. Any error failed the import.

**Fix.** Each mount is where the job had it last (see [ag4](ag4-files-under-a-moved-mount-are-dropped.md)), and the root is made with directories on the way there. The writer is given that root. A job's `/host`, or a `/job` in the place of the link, is carried under another name. A job whose files still cannot be made is named, and is restored without them. Only a lack of room, which the operator can mend, still fails the import.

**Of the same kind,** and mended with it:
- A path too long for an archive, or a job's file that kept shrinking, failed the export.
- An upgrade from 0.2.0 failed for a job that had unmounted `/proc`. Its `cp` now copies its own program, and a job that cannot be entered is named.
- That upgrade brought back an image's file that a FIFO had replaced.
- With another `--image`, the jobs that lost the chip's were not named.

**Not chosen.** Writing the files first and mounting afterwards. A job's table never changes once it has a process, and a mount would change the times of the directories above it.

**A wrong guess.** That the link at `/root` failed because its files were removed twice.

**Tests.** `TestOddJobsGoThroughBackups`, `TestOddJobsGoThroughAnUpgrade` and `TestAJobWhoseFilesCannotBeMadeCostsNoOther`.

**Cost.** One more field in an archive's `View`. An upgrade from 0.2.0 cannot reach a job's `/host`, as that release's `cp` could not, and says so.
