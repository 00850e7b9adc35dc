# g5: reading /proc/PID/status of an ending process halted a kernel

**How it showed.** A reader of `/proc/PID/status`, as `ps` is, met a process that was ending, and its kernel halted on a nil pointer.

**Found by** the search for bugs at a93e484.

**Cause.** A process releases its address space, and then stays in the table while it waits for other kernels. It kept the pointer, and `measureSpace` looked the freed space up by name.

**Fix.** The process takes an empty space (`vm.NoSpace`) in the step that releases its own, so nothing that finds it can use the freed one. `measureSpace` answers with nothing for a space that has gone.
`prlimit` also no longer follows a process that has moved or ended while questions of its own are out.

**Test.** `proc_of_a_process_that_is_ending`, in guest/tests/meddle.c, which `TestEachCase` simulates.

**Cost.** None.
