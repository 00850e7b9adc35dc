# n234: a directory that the copy-back had opened did not get its mode back

**How it showed.** Both ended with 0, and said nothing of the mode.
- A job removed a directory of mode 555, which stayed, since the host had put a file in it. It was then of 755.
- A job wrote in a directory of mode 644, for a user who is not root. It was then of 700.

**Found by** a tester of the clients.

**Cause.** A client opens such a directory while it works there. It forgot the first before it knew that the removal had succeeded. It read the mode of the second through `.`, which takes the right to search it, and so had none to go back to.

**Fix.** A directory is forgotten only once it has gone, and its mode is read from its descriptor.

**Test.** `TestADirectoryThatIsOpenedGetsItsModeBack`, in internal/client.

**Cost.** None.

An independent attack compared the modes after random jobs, with clients that were killed or failed, and found only [n237](n237-second-client-misjudges-the-first.md).
