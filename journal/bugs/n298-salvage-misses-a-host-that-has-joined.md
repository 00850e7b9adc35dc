# n298: `salvage` left out a host that its folder had not heard of, in silence

**How it showed.** A new host took the place of one of three. Two of the members then lost their disks, and ran on beside it. In a folder from before the change, `salvage` read the three founders and said that no job was found, with status 0.
The new host had the job. On that host, once both copies of `members.json` were gone, `salvage` did not even read its own disks.

**Found by** following up [n264](n264-emptied-disk-passes-without-the-roster.md).

**Cause.** It went by the decrees in its own folder and in those that were named, and took none for a chip that has had none. It did not ask the hosts that run.

**Fix.** It asks each host for its decrees as it copies the disks, and goes on to the hosts that those name (`gatherRunning`). It always reads its own disks, whatever their numbers.
If its roster is lost and nobody has told it of any decree, it says so and ends with 1.

**Test.** `TestSalvageFindsAHostThatItsRosterLacks` in test.

**Cost.** One more call to each host. No format or protocol has changed. If no folder that it reads has heard of a host, that is still left out.

**Attack.** It broke the fix: with the decrees that it had learned, `salvage` no longer fetched a job's files from a host that those had removed, or that was of another history, and named them as lost.
It now asks the hosts of both rosters, and shows them no decrees (`TestSalvageFetchesFromAHostThatTheLearnedDecreesShutOut`). It gave the same as before, as fast, on one machine, one or two hosts,
from outside, with hosts down or frozen, and with another chip on the same ports. If the roster is lost on a chip that has had no decree, the status is 1 though all hosts are read.
A frozen host that has been removed adds 10 s for each file that is missing.
