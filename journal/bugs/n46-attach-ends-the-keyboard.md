# n46: a client with no terminal ended a terminal's input for good

**How it showed.** A job was begun on a terminal, and its client was lost. After one `attach </dev/null`, no key of any later client reached it, not even Ctrl-C. And if a key had been pressed under the first client,
that `attach` ended a good build with 125 and "do not trust what it made". **Found by** a tester of the clients.

**Cause.** The job's terminal always asks for keys, so the client met the end of its own stdin and passed that on, as for a pipe (a9). The task that types then stopped, and the job was told nothing.

**Fix.** The input of a job that has a terminal has no end, and so cannot be cut short.

**Test.** `TestATerminalOutlastsAClientThatHasNone`. **Cost.** None.
