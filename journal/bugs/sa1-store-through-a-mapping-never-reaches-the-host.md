# sa1: a job's last store through a mapping never reached the host

**Showed** A job set and cleared a word in each page of a mapped file of 4 MiB. After `msync`, `fsync` and status 0, the host's file had hundreds of them set.

**Found by** a model that tested live folders at c3ad71be.

**Cause** A round noted each page's checksum when it scanned the file, and read the bytes to send in later batches. So the host got one version while the sum was of another, and a page that came back to that was never sent.

**Fix** A sum describes what the host was sent: each batch takes the sums of its own bytes. The sums that a write or a cut outdates are dropped when its round begins, and not at the call, since a batch of the round before could note them again.

**Test** `TestAPageThatComesBackToItsOldBytesReachesTheHost`.

**Cost** A page that is sent is hashed twice.
