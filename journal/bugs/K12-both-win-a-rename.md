# K12, K95: a job and the host both won a rename

**Found by** a model that listed what the documents and the journal admitted at 0b1bbdee. A model that tested live folders found the same for appends.

**Showed** A folder's server died between its record of a `rename` and the call, and the host made the same rename. Both were told that they had won, and the status was 0. An equal line that the host had appended passed for the job's.
And a rename or an append that had been made, and that the host then undid or took away, was made again.

**Cause** The call and its record were two steps of a process that could be killed between them.

**Fix** A [deputy](../who-won.md#a-deputy) makes the call and writes a receipt. The job's call now fails if the host has won. If the deputy is killed too, and the effect is there, the status is 125.
So a lost server gives no note any more, and `rookery check` excuses none (K95).

**Left** After a loss of power there is no receipt, and at most a note. Linux too lets an unsynced name be won twice then. Only x86-64 has deputies: elsewhere a server that is killed within the call gives 125.

**Tests** `TestAReceiptTellsWhoHasMadeAChangeThatIsThere`, `TestAnAppendIsToldFromAnEqualOneOfTheHosts`, `TestAChangeThatTheHostHasUndoneSinceIsNotMadeAgain`, `TestADeputyOutlivesItsServersProcessGroup`,
`TestEachRenameHasOneWinnerThroughLostServers`, and `no-deputy` and `silent-doubt` in `spec/leases`.

**Cost** On a chip that stays up, a `clone`, a `wait4` and two small writes for each such call.
