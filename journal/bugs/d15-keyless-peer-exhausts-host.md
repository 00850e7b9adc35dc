# d15: a peer without the key could take all of a host's descriptors

**How it showed.** Idle connections to its port left a host with no descriptor, took 190 kB each, and filled its log.

**Found by** the search for bugs at a93e484.

**Cause.** Nothing bounded the callers that had not yet shown the key.

**Fix.** They wait in a lobby (internal/instance/lobby.go) of 512 places, or a quarter of the descriptors. When it is full, the oldest from the address that has most is closed. Each may send 8 KiB, and one line in ten seconds is logged. `rookery web` closes idle connections.

**Test.** `TestCallersWithoutTheKeyMakeWay`.

**Cost.** A flood from a member's own address can make that member call again.
