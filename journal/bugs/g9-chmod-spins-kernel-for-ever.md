# g9: a chmod of a folder in use made its kernel spin for ever

**How it showed.** With two ordinary users' processes walking through a folder on its home, a `chmod` made the kernel spin within one window, and take all of the host's memory.

**Found by** the search for bugs at a93e484.

**Cause.** A walk waited, by a fetch from its own kernel, for as long as the line of the folder's ownership was busy. The fetches queue on that line, so two walks kept each other waiting.

**Fix.** The inode names the change that has begun its turn, and a walk waits only for that. A change that has not begun does not count, so a stream of them cannot starve a walk either.

**Test.** `chmod_of_a_folder_that_is_walked_through`, in guest/tests/meddle.c, which `TestEachCase` simulates.

**Cost.** One more field in an inode, which changes the format of checkpoints.
