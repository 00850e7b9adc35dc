# aw3: `up` overlooked damaged copies of jobs' files

**How it showed.** The copies of a running job's program were damaged on one host after another, with an `up` that succeeded after each. When the last host was replaced, the job was lost and the chip did not come up (P3, P41). 0b1bbdee has it too.

**Found by** a model that tested the core at 8e51c2cd.

**Cause.** `up` had only the instances read their files back. A copy in the store or in `files/` was checked when it was used, and most never are.

**Fix.** `up` has each host hash its second copies, and the store's copies of those and of its noted trees, and replace the bad ones (`control/chip/copies.go`).

**Test.** `TestAHostMendsItsCopiesOfAJobsFiles`, in internal/control/chip; `TestUpMendsASecondCopy`, in test.

**Cost.** `up` of an existing chip reads those files once. Of the chip's image, that is only what has been used.

**Not done.** Nothing reads them back unasked, so `status` alone does not show such damage. For copies that are missing, unreadable or unused, see [bi3](bi3-up-overlooks-other-copies.md).
