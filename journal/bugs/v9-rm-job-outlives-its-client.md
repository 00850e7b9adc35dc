# v9: a take-over gave a dead client two new minutes

**Found by** a model that tested clients and connectors at 0b1bbdee.

**How it showed.** A job of `exec --rm` whose client was killed around a take-over ran on, for as long as take-overs kept coming.

**Cause.** That a socket had closed, and how long a client had been silent, were only in the leader's memory.

**Fix.** Every seat remembers that the socket by which it heard a client has closed, until it hears that client again, and a kernel is not handed back during a last call. Silence is counted in the log, in steps of five seconds.

**Test.** `TestAClientThatDiesAroundATakeOverExpiresSoon` and `TestTakeOversDoNotRestartTheCountOfAClientsSilence`, in the simulator.

**Cost.** One input every five seconds for a silent client, and a field in the checkpoint.

**Not chosen.** To let each seat count silence by itself: one that had been cut off would end a healthy client's job. To log the closed socket: a relay that stops with its chip would leave its clients two seconds after `up`.
