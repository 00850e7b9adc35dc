# ai4: a shut ancestor shuts the working directory (open)

**How it showed.** For a user who is not root, `cd a/b; chmod 0 ..; cat f` gives EACCES. Linux looks at no directory above. 0b1bbdee has it too.

**Found by** a model that tested the fixes of live folders.

**Cause.** By reading: the server finds a file by its whole path from the top, though it holds the working directory.

**Fix.** Not tried. It could begin at a held directory on the way.

**Test.** test/open/ai4-shut-ancestor-shuts-the-working-directory.

**Cost.** None.
