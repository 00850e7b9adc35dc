# n300: `hosts add` and `hosts remove` brought back the history that a restore had given up

**How it showed.** `hosts remove` found no majority, and went on trying for its 30 s. Meanwhile all hosts were stopped, put back to a backup and started. They came up with every change of hosts that had been made since the backup:
one member was `removed`, and seats had moved to a host that was not there. The chip recovered from the seats that were left, but those decrees had been safe only for other disks.
And with `--connect`, a command that was already waiting for a drain had no way to end after a restore.

**Found by** an attack on the fix of [n287](n287-outside-command-outlives-a-restore.md).

**Cause.** Each request of a proposer has all the decrees that it knows, and a host learns them from that. Until the restored hosts have decreed a mark, those given up look like news. Stopping every host does not stop a command.

**Fix.** A host answers a command's proposal only if it has all of those decrees already. The wait ends as a client does, with 125. A command on a host goes on in the restored history, and says so if that has no host of the name.

**Test.** `TestACommandTeachesNoHostADecree` and `TestAWaitForAHostEndsAtARestore` in chip.

**Cost.** A host that is behind does not vote on a wish until it has learned from the others, which takes a pulse. The errand has one more number.
A command still tells all hosts of a decree that has just been made, for 4 s at most.

**Attack.** `hosts add` ran on a host that was ahead of the two others that were awake, and ended within 10 s in more than 25 rounds. In some others it waited or found no majority, with the fix and without it.
Where that was looked into, the hosts that had been paused were gone, on unrelated chips at the same moment. That points to the machine, and was not proved.
