# K46: the live page was told the hashes of another user's programs

**How it showed.** The sample that `rookery web` asks for names the mapped files of processes that wait for pages, with their hashes. It did so for every user, and a host gives a file to whoever has its hash.

**Found by** a model that listed the limits in the documents and the journal of 0b1bbdee.

**Cause.** The sample is older than users.

**Fix.** A user's sample has the files of that user's processes only (`kernel/job/sample.go`). No other answer that a user may ask for has a hash of another's job.

**Test.** `TestASampleHasNoHashOfAnotherUsersFiles` in test.

**Cost.** A user's page shows `?` for what another's process waits for. Whoever can guess all of a file can still learn that a store has it.
