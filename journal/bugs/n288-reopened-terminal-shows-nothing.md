# n288: once a job had closed its terminal, what it wrote to `/dev/tty` was lost

**How it showed.** On a terminal, `sh -c 'exec </dev/null >log 2>&1; sleep 1; echo done >/dev/tty'` showed nothing, with status 0. So it was for a prompt, and for the echo of its answer.
A job that wrote more than 64 KiB there never ended. **Found by** a tester of the clients.

**Cause.** The screen, which takes a terminal's output to the client, ended for good when the last descriptor of the terminal was closed. On the host the user's shell keeps it open.

**Fix.** The screen stays until the job ends. While the terminal is closed the job's output counts as closed, so a server that has redirected its streams still does not hold its job.

**Test.** `TestAJobThatHasClosedItsTerminalCanOpenItAgain`. **Cost.** One more flag in a job's state.

An independent attack ran 41 cases on a real terminal, with daemons, prompts, signals, timeouts and lost clients, and 25 with kills, pauses, wipes and restarts. Nothing hung, and no output was lost.
A process that outlives the job and holds `/dev/tty` open again now counts as one that holds its output.
