# va15: a displaced client took bytes of the job's stdin

**How it showed.** A client was stopped, `attach` took over with the same description, and the first woke. The job skipped one read, with status 0.

**Found by** a model that tested clients and streams at c3ad71be.

**Cause.** It made the read that it had been asked for before it came to its refusal. The next client took that for another program's.

**Fix.** A client acts only during its tenure, which its successor ends on the host. See [the design](../a-displaced-client.md).

**Test.** `TestADisplacedClientTakesNothingFromStdin`, `TestASuccessorWaitsOnlyForACallOnItsOwnFile` and `spec/tenures`.

**Cost.** Four system calls for each read that waits for the host.
