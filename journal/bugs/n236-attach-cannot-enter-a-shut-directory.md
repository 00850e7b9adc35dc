# n236: `attach` could not enter a directory that an earlier client had shut

**How it showed.** A job left a directory of mode 0, as tests of permissions do. Its files came back to a user who is not root, but the chip kept the job, as after `attach | head` or a full disk.
Every later `attach` then failed with `permission denied`, and left a staging folder.

**Found by** a tester of the clients.

**Cause.** A client gives the directories their modes in the end, whether or not it has failed. The next could open up only one that the user may read.

**Fix.** If an earlier client has had the files, a directory that has just the job's mode is opened up through a descriptor for its path alone, and gets that mode again in the end.

**Test.** `TestASecondClientEntersADirectoryThatTheFirstHasShut`, in internal/client.

**Cost.** None. What a second client still gets wrong is [n237](n237-second-client-misjudges-the-first.md).

An independent attack had the job shut the top of its folder. `attach` then says `permission denied` and changes nothing, and succeeds once the user has opened that.
