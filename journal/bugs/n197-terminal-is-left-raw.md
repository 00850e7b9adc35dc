# n197: clients that start together on one terminal can leave it raw

**How it showed.** A driver started four `rookery exec` at once on its terminal. In one try of four the terminal had no echo, lines or Ctrl-C afterwards.

**Found by** an independent tester of the clients.

**Cause.** A client checked that the terminal was not raw when it prepared its job, but saved the modes only once the job had started. Another client had made it raw in between.

**Fix.** It puts back the modes that it checked. Those that a client sets for a moment, on its way to raw ones, count as raw.

**Test.** `TestATerminalIsPutBackAsItWasFound`.

**Cost.** None.
