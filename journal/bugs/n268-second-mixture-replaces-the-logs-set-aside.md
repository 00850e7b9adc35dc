# n268: a second mixture replaced the logs that had been set aside

**How it showed.** A backup was copied over one host's folder, and the disks of the other two were emptied. The chip refused to start, and `salvage` gave the job's files ([n240](n240-salvage-ignores-logs-set-aside.md)).
The backup was copied over once more, and the hosts were started again. Then the job was gone for good.

**Found by** a tester.

**Cause.** Both times the logs were renamed into `instances/N/mixed`. An emptied disk numbers its logs from 1 again, so empty logs took the place of the only good ones.

**Fix.** If any name is taken there, the files go to `mixed.2`, and so on. Salvage reads each such folder as a disk, and all are removed once the chip is ready.

**Test.** `TestASecondMixtureLeavesTheLogsThatWereSetAside` in test.

**Cost.** Room for each set of logs, until the chip is ready.

An independent attack copied the backup over four times, killed the host each time, and split one set of logs between folders. `salvage` gave the file each time.
