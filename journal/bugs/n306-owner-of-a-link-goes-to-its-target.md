# n306: on sshfs, the owner and group of a job's link went to a file of the user's

**How it showed.** In a folder on sshfs a job ran `ln -s ../f s/l`, where `s` was set-group-id. The status was 0, and `f`, which it had not touched, now belonged to that group. Where the link replaced another user's, root's client gave `f` to that user.
**Found by** an attack on [n303](n303-time-of-a-link-goes-to-its-target.md). It is older than that fix.

**Cause.** sshfs follows a link for `lchown` as it does for a time, and that fix had thought only of the time.

**Fix.** No link is given an owner or group where the client has found that links are followed. And a try that fails in another way, such as `EIO`, is now a failure: it had counted as a sign that they are not.

**Tests.** `TestALinkIsNotGivenAwayWhereItsTargetWouldBe` and `TestAFailedTryDoesNotShowThatLinksMayBeDated`, in internal/client, which only play such a file system. On sshfs itself `f` now stays as it was, in both cases.

**Cost.** On sshfs a link has the owner and group of a new one.

**Attack.** On sshfs neither case moved the target's owner, group or time. On two kinds of ext4, on tmpfs and on bindfs, links get the owner and group that they got before.
