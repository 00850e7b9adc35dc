# of10: a job listed the names of an earlier disk

**Showed** Three exFAT disks were mounted in turn on one device. A job on the third listed the first one's names, with status 0.

**Found by** a model that tested this round's fixes of which file a path means. Release 0.4.0 has it too.

**Cause** A regular file of the second disk had the id of the first folder's top, and took its place in the gateway's index. The folder stayed, so the third job had it, but the server's reports of the top found no directory.

**Fix** When a job is given a folder that the gateway has, its top takes its id back from a file of another kind.

**Test** `TestAFoldersTopIsFoundAgainAfterAFileHasHadItsID`.

**Cost** One lookup for each job.
