# n60: a job that had stopped itself outlasted `timeout`

**How it showed.** `timeout 2 rookery run sh -c 'kill -STOP $$'` never ended. **Found by** a tester of the clients.

**Cause.** `timeout` sends SIGTERM and then SIGCONT, and the client passed on only the first.

**Fix.** SIGCONT goes to the process group of the job's first process, after any signal that came before it.

**Test.** `TestAJobThatHasStoppedItselfIsContinued`. **Cost.** None.
