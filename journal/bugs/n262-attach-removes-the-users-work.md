# n262: `attach` removed what was not its own from a failed client's folder

**How it showed.** A copy-back failed, and said that the job's files "are in" its staging folder.
- The user edited one there, or added a file, and ran `attach`. That removed the folder, with no word.
- A job of another chip had the same id and had been given the same folder. Its `attach` removed the first job's files, even if the first chip had them no longer.

**Found by** an attack on the fix of [n247](n247-attach-leaves-a-failed-clients-files.md), of which it is a regression.

**Cause.** The claim let the next client remove all that was there, though the user had been sent there. And it named the job only by its id and its input.

**Fix.** A client that fails puts a digest of the folder's names, sizes and times in the name of its claim. If that no longer holds, the next client leaves the folder, and says so.
A claim names its job by the random number of the client that started it.

**Test.** `TestAttachLeavesWhatIsNotItsOwnInAFailedClientsFolder`.

**Cost.** A claim has another name. A folder in which the user has changed anything, if only by taking a file out, is the user's to remove, with any hidden names that its claim lists.

An independent attack repeated these cases, restarted the chip between two clients, and had the second fail too: it found [n274](n274-attach-removes-the-last-copy.md).
