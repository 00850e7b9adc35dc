# n37: `--detach` dropped its input in silence

**How it showed.** `rookery exec --detach wc -l <file`, and then `attach </dev/null`, printed 0 with status 0. `exec --detach >/dev/full` lost the job's id, also with status 0. **Found by** a tester of the clients.

**Cause.** A detached job was said to have begun with no input, so the rule of a9 did not hold for it. The error of printing the id was not looked at.

**Fix.** A file with bytes left, or a pipe that holds some, is noted as the job's input. `attach` with that file gives it to the job, and with none it ends with 125 if the job asks for any.
So, since [n82](n82-detach-drops-late-input.md), is a pipe that may yet get some. An id that cannot be written is an error, which names it.

**Test.** `TestDetachDropsNoInputInSilence`. **Cost.** None.
