# n208: a host set aside logs that it had long since mended

**How it showed.** On three hosts, an old copy was copied over one host's folder while it ran. The chip went on, and all its instances were `up`. After a `down`, another host lost its folder, which is one bad disk.
The chip then refused to start, since two disks were empty. Before the fix of [n175](n175-one-good-folder-frees-the-mixed.md) it went on.

**Found by** an independent tester of that fix.

**Cause.** The instances had written their files anew, but the tallies stayed as the copy had left them. So the next start took the folder for a mixture, and emptied its disks.

**Fix.** A host's instances are `catching up` while its folder counts as a mixture, and `status` says why. A host that runs mends its tallies once it hears of a folder that is in order and of no other mixture (`Chip.keepUnmixed`).
If backups are copied over several running hosts at once, the traces stay, and their next start waits as before.

**Test.** `TestAHostThatHasMendedAMixtureKeepsItsLogs` and `TestAHostIsNotUpWhileItWouldSetItsLogsAside` in test.

**Cost.** A host reads its tallies once a second, and at each status. The answer to a status has one more field. Copies over running hosts that come a second or more apart are so many old disks, which the chip survives: it is not put back, and each host says so.
After such a mending, the count of an instance's files says nothing until that instance has started again.
