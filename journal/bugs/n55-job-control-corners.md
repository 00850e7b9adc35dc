# n55: two corners of job control

**How it showed.** `setpgid` of a child that had ended gave ESRCH, so a pipeline's later stages could not join its group. After `TIOCNOTTY`, a process that was no leader could still get and set the foreground.

**Found by** a tester of the core.

**Cause.** Only living processes could change groups. A terminal went by the caller's session alone.

**Fix.** A zombie is moved at the kernel that keeps it, and a child that is dying is waited for. A process with no terminal names no session to one.

**Test.** `a_child_that_has_ended_can_be_given_a_group` and `a_process_that_gives_its_terminal_up_has_no_job_control`, in guest/tests/terminal.c.

**Cost.** None.
