# ao1, ao2, ao3, ao6: the choice of an account split trees that should be one

**Found by** a model that tried to break the fix of [ab2](ab2-new-job-is-served-by-a-stand-in.md), before its release.

**Showed** A job with two overlapping folders missed its own writes, after an unrelated `attach` (ao1) or through a read-only mount (ao2). On overlayfs, a job missed an earlier one's writes (ao6). And a mount that a client made later still served another's job (ao3).

**Cause** An account was chosen for each folder apart, also by mounts and times of birth, and one that had had a stand-in was shunned for good.

**Fix** One account is chosen for all folders of a job, and only stand-ins count. So [an2](an2-job-has-another-clients-mounts.md), of which ao3 is a form, and [an3](an3-new-directory-gets-a-removed-ones-changes.md) needed other fixes.

**Tests** `TestAllFoldersOfAJobAreOneTreeAfterAStandIn`.

**Cost** None.
