# ag6: an export took a half-changed file of a job, with status 0

**How it showed.** A daemon that had outlived its job wrote `/job/db`. The archive had a version that the file never had.

**Found by** a model that tested the operator's tools at 6df93649.

**Cause.** A job's own files were surveyed once, before they were read.

**Fix.** The kernel surveys each tree again after it has sent it, and names the files whose size or times differ. The export treats them as it does the chip's own.

**Test.** `TestAChangingFileOfAJobIsNamed`. Its first form saw no change in over a thousand exports, most likely since a small tree on the anchor is read in one step. It now has a large file too.

**Cost.** A second survey of what the job has changed.
