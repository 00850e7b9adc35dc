# K3: a replay mixed up files that had had one inode

**Found by** a model that listed what the documents and the journal admitted at 0b1bbdee.

**Showed** With the times of birth taken out, as on overlayfs, 19 of the 240 random stories of a reboot failed, some with a wrong folder and no message.

**Cause** A replay finds files by their ids, and ext4 gives a new file the inode of the last that was removed.

**Fix** There, the Result of a Create has a hash of the file's handle, which holds the inode's generation. A replay compares that too. All 240 stories then passed.

**Not chosen** To put it in every id. That costs a call for each `stat`, and the ids in older archives would name no file.

**Left** Old versions of Linux have no handles on overlayfs. An archive does not carry generations. A file whose last link is outside the folder is not written again: the job had removed it without a sync, so Linux may lose those bytes too.

**Test** `TestAReplayTellsApartTwoFilesWithOneInode`. The audit's scene `folder-power` passed once with its folders on xfs and uneven write-back: seed 938923178, 13 faults.

**Cost** One call for each new file on such a file system.
