# ab2, ab7: a new job was served by a stand-in

**Found by** a model that tested clients and connectors at 0b1bbdee.

**Showed** After `attach --dir copy` for one job, a new job in the first folder read the copy's sources and wrote its product there, with status 0. After another user had attached, a new job had that user's rights.

**Cause** A folder is named by account and inode, and its first server acts for all its jobs. The server that `attach` had given the old job kept that name, and lingered.

**Fix** A client asks the gateway under which of its user's accounts a new job is to have its folder. None is given in which a server has stood in for one of its folders. The first fix chose for each folder apart, and shunned an account for good, which split one job's tree (ao1). See [the design](../which-folder-a-job-gets.md).

**Tests** `TestANewJobIsNotServedInTheCopyThatAnEarlierOneWasCollectedIn`, `TestANewJobLacksTheRightsOfOneWhoHasAttachedToAnEarlier`.

**Cost** One more attachment and round trip to the gateway for each `exec` with a folder. A job that gets a spare account starts with a cold cache.
