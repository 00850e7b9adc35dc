# ta4: a drained chip started jobs when a host restarted or was added

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** Jobs ran after `drain` had said "drained".

**Cause** On other hosts the drain is a lock of `rookery host`, which ends with that. And `drain` listed the hosts once.

**Fix** Greetings say whether a command drains the chip. A host that hears so as it starts keeps its door shut until the command has called it, or no host says so. `drain` also calls hosts that are added.

**Test** `TestAHostThatRestartsStaysDrained`.

**Cost** One more round of greetings when a host joins a running chip.

**Still open** A host that starts while no drained host answers, as when all restart under a `drain --connect`, is open until the command's next call.
