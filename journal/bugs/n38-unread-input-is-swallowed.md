# n38: a job swallowed input that it did not read

**How it showed.** `while read x; do rookery exec ./prog $x; done <list` ran once, with status 0, for a program that only does `poll` with no events on its three streams, as every Rust program does at its start.
`(rookery exec sh -c 'read x'; cat) <file` lost all but the first line. **Found by** a tester of the clients.

**Cause.** Any poll of stdin asked the client for 1 MiB, and nothing of that was ever given back.

**Fix.** A poll that neither asks for input nor waits fetches none (`caps.Fetcher`). What the job has not taken of a regular file is given back in the end ([n58](n58-shared-input-is-read-twice.md)).
What was read ahead from a pipe cannot be put back, here as with `ssh`.

**Test.** `TestInputThatAJobDoesNotReadIsLeft`. **Cost.** A new field in `Done`.
