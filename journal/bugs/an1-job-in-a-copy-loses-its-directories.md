# an1: a job that went on in a copy lost its directories to new jobs

**Found by** a model that went through what a folder's server takes from its own client, on 0b1bbdee.

**Showed** A job ran under `attach --dir copy`. After another job had run in the copy, or in the parent of both folders, the first got `ENOENT` for `sub/a`. A new job in the first folder ended the `attach` with 125, and took the old job back there.

**Cause** The copy went by the first folder's id in the user's one tree, so its directories had two parents, and the first folder two contents.

**Fix** As for [ab2](ab2-new-job-is-served-by-a-stand-in.md): while that job runs, new ones get another tree, unless one of their folders is in use in the first.

A job that was running in the copy or above either before the `attach` still shared that tree, and both got `ENOENT`. Such an `attach` is now refused.
At first the other job was overlooked if it had no server just then.

**Tests** `TestAJobThatGoesOnInACopySharesNothingWithNewOnes`, `TestAJobIsNotTakenToACopyInAnothersFolder`, `TestAJobIsNotTakenToACopyInTheFolderOfOneWithNoServer`.

**Cost** As for ab2. Of two jobs with no client, the one with the outer folder must be attached first. If each has a folder above one of the other's, one must be collected in its first folders.
