# n303: on sshfs, the time of a job's link went to a file of the user's

**How it showed.** In a folder on sshfs a job ran `ln -s ../f s/l`. The status was 0, and `f`, which it had not touched, was dated now: an old product would pass for new.
With most other targets, as in `ln -s f l`, none of the job's files came back, and the status was 125. **Found by** an attack on [n283](n283-other-case-removes-the-file.md). It is older than that fix.

**Cause.** sshfs follows a link to set a time, even if it is told not to. So it dated whatever the link led to from the staging folder, or failed if that was nothing.

**Fix.** The client first tries with a link that leads nowhere, and dates no link where that fails.
That alone let such links get as far as the history, which dates back what a job made while the host edited. A link to the edited file then set the edit back, in 3 of 4 runs. So the history dates no link on FUSE whose time is a whole second, as all are on sshfs, and then no edit moved in 4.

**Tests.** `TestALinkIsNotDatedWhereItsTargetWouldBe`, in internal/client, and `TestALinkIsNotDatedBackWhereItsTargetMayBe`, in internal/image/store. Both only play such a file system.
On sshfs itself, 40 of 40 random jobs with links now leave the names, modes and bytes that they leave natively, where 25 did.

**Cost.** Three calls for a folder's first link, and for each link on another mount. On sshfs a link has the time at which it came back. Nor is it set back behind an edit there, so the host's `make -L` can take such a link for up to date.

**Attack.** With sshfs as the folder, or mounted in it, and a name of 255 bytes, the client was killed or given `EIO` at its first five `symlinkat`, `utimensat` and `unlinkat`. 49 of those 60 runs failed, and after the next `attach` all 60 had the right links, no litter, and the user's times. exFAT, which has no links, ends with 125 and nothing changed.
At first the history dated no link on any FUSE, which misled `make -L` where links can be dated; the test has that case now. The attack also found [n305](n305-times-are-dropped-by-libfuse-2.md) and [n306](n306-owner-of-a-link-goes-to-its-target.md).

## Still open
The host's `make -L` leaves such a link stale on sshfs, which test/open/n303-link-on-sshfs-passes-for-new shows where it has root and sshfs. sshfs has no call that dates a link, and no other way was tried.
