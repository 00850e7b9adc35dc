# an3: a new directory got the changes of a removed one

**Found by** a model that went through what a folder's server takes from its own client, on 0b1bbdee.

**Showed** On overlayfs, a job with no client wrote to its folder, which the host had removed. A new directory got the same number, and the first job that was started there filled it with the old job's files.

**Cause** Ids have no time of birth on overlayfs, since that changes when a file is first written.

**Fix** A new job's client tells the time of birth all the same. If it differs, and no server has held the directory, the job gets another account.

**Tests** `TestANewDirectoryIsNotTakenForARemovedOneOfItsNumber`.

**Cost** A job with no client whose folder has been copied up since is served again only by `attach`, and not by a new job there.
