# m7: a `/var` or `/root` that was a link was hidden

**How it showed.** Jobs saw empty directories there, and `--save-image` cut the links.

**Found by** the search for bugs at a93e484.

**Cause.** Anything but a directory at those names was covered by one.

**Fix.** The links stay. Such a job has a root of its own, with `/var/tmp` and its copy of `/root` mounted where they lead (client/root.go).

**Test.** `TestLinksAtVarAndRootAreFollowed`.

**Cost.** A job's `Start` has a new field. With such an image each job makes an index for its root, as one with `--mount` does.
