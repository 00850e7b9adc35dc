# pa9: the program of `rookery riscv64` always led a session

**Showed** `setpgid(0, 0)` and `setsid()` gave `EPERM`, and `setsid false` ended with 0.

**Found by** a model that tested the unchanged programs at c3ad71be.

**Cause** Every job's first process founded a group and a session. Each program of the host's led a new group.

**Fix** The client says what it does not lead. Those get a number that no process has, and that group lasts until the first process ends. A signal for the job's group also follows the first process to another, since it may have been sent to the command's pid. So does a Ctrl-C, unless a shell has taken over the terminal: without that, the first version left the user stuck at a raw terminal. With a seed the program leads neither, or a run from the shell would differ from the harness's.
A program of the host's begins in the group of a zombie, unless its process in the job leads one.

**Test** "process groups and sessions" and "signals after a change of group" of `TestTheEmulatorDoesAsQemu`, and "a session of its own" among the host's programs. `TestCtrlCEndsAnEmulatedProgramThatHasLeftItsGroup`.

**Cost** One more `fork` and `exec` for each program of the host's, which did not show in 20 commands on a crowded host (0.7 to 1.2 s, and 0.7 to 1.3 s before).

**Left** `getppid` still gives 1. A number with no process behind it would fail `kill(getppid(), 0)` instead.
