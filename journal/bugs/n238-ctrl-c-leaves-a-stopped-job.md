# n238: Ctrl-C did nothing to a job that had stopped itself

**How it showed.** After `rookery run sh -c 'kill -STOP $$'` on a terminal, no key ended the command, since the terminal was raw.

**Found by** a tester of the clients.

**Cause.** A stopped process keeps SIGINT pending. So it does on Linux, but there the user's shell takes the terminal back when its job stops.

**Fix.** When the user asks a second time for the job to end, and a process of its first group is stopped, that group gets SIGCONT, and so takes the signal.

**Test.** `TestControlCEndsAJobThatHasStoppedItself`.

**Cost.** A second Ctrl-C within ten seconds continues a stopped process of that group even if it ignores or handles the signal.

**Attack.** An independent review of the change found no fault.

Another stopped children on other kernels and whole groups, and restarted instances between the keys. A second Ctrl-C ended each job that does not handle it. Ctrl-\\ does not continue a job.
