# n125: a directory that the job had closed was filled before it was closed
**How it showed.** The host had `d` with mode 755. A job did `chmod 700 d` and wrote files there. They were in `d` while it still had 755, and stayed so if the client was killed.

**Found by** an independent tester.

**Cause.** Only a directory that the installer made got a careful first mode. One that existed had its mode set last of all.

**Fix.** `narrow` takes away at once the rights that the group and others will lose, sets the sticky bit if that is to come, and syncs. Rights are still given last.

**Test.** `TestADirectoryIsClosedBeforeItIsFilled`. **Cost.** One sync for each directory that loses rights.
