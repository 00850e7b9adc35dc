# An open that still waits for a server is blamed for its loss

**Found by** `TestRacingJobsNeverConflict`, at about one seed in 2,000, once [pickups](../a-drivers-trips.md) had changed the order of its messages.

**How it showed.** An open in an inner folder waited for that folder's lost server, and meanwhile a guest moved the file out by way of the outer folder.
The open rightly failed with `ENOENT`. But the job was told that it "may have had a file open that lost its name and then the folder's server", which is status 125.

**Cause.** A kernel noted an open once it had the file's attributes, and so before the server held the file. The next server's roll call blames all noted opens of a file that it cannot find.

**Fix.** An open is noted when it succeeds. One that has waited across a change of servers, and finds its file released, begins again.
Which folder a mount is of is now read from the anchors, which every mount has.

**Test.** `TestAnOpenThatWaitsForAServerIsNotBlamedForItsLoss`, which fails at 09feb632 for 7 seeds of 200. **Cost.** None.
