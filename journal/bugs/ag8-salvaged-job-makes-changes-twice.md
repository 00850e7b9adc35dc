# ag8: a salvaged job made its folder's changes twice

**How it showed.** Two carried jobs shared a folder, and one had been collected. The other, from the archive that `salvage` wrote, doubled appends and brought back a removed file. 0.2.0 has it too.

**Found by** a model that tested the operator's tools at 6df93649.

**Cause.** `salvage` copied the records as they had been imported, without the progress that a kernel keeps. It also advised a chip for each job, and two chips cannot know of each other's progress.

**Fix.** The progress is read from the salvaged kernels, and written into each archive. If that kernel is lost, the doubt is named and the status is 1. All such jobs are also put in one `jobs.archive`, which the advice now names.

**Test.** `TestSalvagedJobsMakeTheirChangesOnce`.

**Cost.** The records of those jobs are on the disk twice.
