# n250: a directory that the job had not touched came back with a new time

**How it showed.** `a/f` and `b/f` were one file, and a job ran `mv a c`. Then `b` had the time of the copy-back, so `make` took it for changed, or for up to date.

**Found by** a tester of the clients.

**Cause.** All the names of a moved file are put in place anew, so that they stay one file. Only the directories that the job had been in were given their times afterwards.

**Fix.** The others get back the time that they were taken in with, unless the host has changed them.

**Test.** `TestADirectoryThatTheJobHasNotTouchedKeepsItsTime`, in internal/client.

**Cost.** Such a directory is listed once more, and [n163](n163-directory-time-after-a-kill.md) holds for it too.

An independent attack compared the times after some 160 random jobs with those on Linux, and found nothing.
