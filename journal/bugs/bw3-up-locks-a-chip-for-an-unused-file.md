# bw3: `up` locked a chip for one bad byte in an unused file

**How it showed.** A file of the image that nothing had read was damaged, and had no other copy. After `up`, `exec` failed with 125, and after `down` so did `up`, `export` and `give-up`.

**Found by** a model that tested the fix of bi3.

**Cause.** That fix removed each damaged copy before it looked for a good one. A damaged file fails only its readers, but `CheckImageIsWhole` refuses everything for a missing one.

**Fix.** A file of the image that has no second copy stays until a good one takes its place (`mendInPlace`, `store.Mender`). A host that is asked for it leaves its own damaged copy in place too.
If none is found, `up` fails with the file's path, the chip runs, and the jobs' files and the logs are still mended.

**Not chosen.** To move the file aside and back: an `up` that was interrupted in between would lock the chip.

**Left.** As before, a file that is damaged both in the store and in `files/` is removed, and so is a job's damaged file. While the image is beyond repair, `up` does not ask the instances for missing second copies of its files.

**Test.** `TestUpLeavesAChipUsableWhoseImageItCannotMend` and `TestUpKeepsAFileThatEveryHostHasDamagedUntilItFindsAGoodCopy`.

**Cost.** The request for files between hosts has one more optional field.
