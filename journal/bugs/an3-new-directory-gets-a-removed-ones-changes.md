# an3: a new directory got the changes of a removed one

**Found by** a model that went through what a folder's server takes from its own client, on 0b1bbdee.

**Showed** On overlayfs, a job with no client wrote to its folder, which the host had removed. A new directory got the same number, and the first job that was started there filled it with the old job's files.

**Cause** Ids have no time of birth on overlayfs, since that changes when a file is first written.

**Fix** Where there is no lasting time of birth, a directory's id has a hash of its file handle. That holds the inode's generation, and a copy-up keeps it. A job from an archive of 0.2.0 is served with the ids that it knows.

**Second fix** Linux before 6.6 gives no such handle on overlayfs, and an overlay of a user namespace gives one with no generation. But a directory that has been copied up counts one link.
So one with more links and another time of birth is another directory. Its job gets another account, and a restarted `folder_server` does not take it up.

**Third fix** There, a job whose folder only held the new directory still saw the files that the old job had made with no server. Jobs [now make none](../no-server-no-progress.md), and a listing puts the rest right. The time of birth cannot go in the id, since nothing tells a directory that may yet be copied up from one that was made in the upper layer.

**Tests** `TestANewDirectoryGetsNoChangesOfARemovedOneWithItsNumber`, `TestDirectoriesAreToldApartOnTheOverlayOfAUserNamespace`.

**Cost** One more call for each `stat` of a directory there.

**Failed** Another account whenever the time of birth differs. A copy-up changes that too, so a second job missed the first one's writes (ao6), and it was undone.
