# n302: `image prune` removed a chip's image from a store that had been copied without its symbolic links

**How it showed.** A store was put back from a copy made with `cp -rL`, and its chip was started and stopped. `image prune` freed the chip's image, which had no name any more, and `up` refused.

**Found by** an attack on the fix of [n289](n289-prune-trusts-a-copied-witness.md).

**Cause.** The symbolic link to the chip had become a plain file. `prune` passed over that, and `up` took it for the link, since the name was taken.

**Fix.** `up` and each job replace such a file. While there is one, `prune` removes nothing, and names it.

**Test.** `TestPruneSparesAChipWhoseLinkACopyHasFollowed`.

**Cost.** One more `lstat` for each link at each job. If the chip is gone, the user must remove the file. A copy that has no trace of the link does not know of the chip until its next `up` or job.

**Attack.** Without root, on a store put back from `cp -rL` with three chips: `up` of all at once, 72 jobs that raced to replace the files, a store that cannot be written, and `prune` before and after the chips were removed. Nothing broke.
A crash just between the removal of the file and the making of the link leaves no trace of the chip until its next `up` or job; that was seen by reading only.
