# bi3: `up` overlooked missing second copies, and a damaged image

**How it showed.** `files/` was emptied, `up` succeeded, and then the store was emptied: the job was lost. So was one whose program, of the chip's image, was damaged on two hosts in turn before the third was replaced.

**Found by** a model that tested the fix of aw3.

**Cause.** Missing copies were left to a loop that a chip of one host does not run. And a host checked only those of the image's files that it had used itself.

**Fix.** `up` starts from what the chip needs, and not from the copies that it finds (`control/chip/copies.go`). That is the whole image, and the noted trees of one of several hosts or the claim of a single one.
The second copies count too, and are put in the claim, so that either can be lost. Only the instances know which files of the image have been used, so each is asked to make those copies itself.
A copy that cannot be read or removed makes `up` fail. So does an image that cannot be made whole.

**Failed attempts.** To call `Spare.Keep` for the noted trees brought no copy back: a chip of one host notes none.
The first form of this fix failed `TestFilesThatAreOverwrittenInUseStayRight`: an image was not made again from its folder if the index from before `WithMachineNames` was damaged too. `Remake` now goes on once it has removed that.

**Not chosen.** To fail for a job's file of which no copy is left: the claim also lists those of jobs that have ended, and one lost job must not bar the others. To fail if second copies do not fit in their quarter of the disk: 0.2.0 allows such chips.

**A restored chip.** A copied chip of one host has no claim until its first census, and one that is put back can find a claim that has given its files up. With `files/` gone too, `up` did not know what to copy.
So `up` now looks for the store's unclaimed files in each kernel's last checkpoint, the log behind it, and the messages that come meanwhile (`control/chip/reclaim.go`). What it finds is claimed and copied.
A whole census was not chosen. It needs room for two checkpoints of each kernel, so `up` would wait five minutes on a full disk, and it frees files, which a look must not.
To look only when there is no claim was not chosen either: on another file system than the store's, a restored chip can get its old inode number, and so the later claim.
This costs `up` a listing of the store, and one more reading of the checkpoints if that has files of others.

**Test.** `TestUpMakesTheSecondCopiesOfARestoredChip`, `TestUpMakesMissingCopiesAgain`, `TestUpFailsForACopyThatItCannotMend` and `TestUpMendsAnUnusedFileOfTheImageOnEveryHost`.

**Cost.** `up` of an existing chip reads all of the image from each host's disk. With Debian's 600 MB, on two cores of a crowded machine, it took 3 and 6 s, where it had taken 0.1 and 0.5 s.
This fix caused bw3 and bw5.
