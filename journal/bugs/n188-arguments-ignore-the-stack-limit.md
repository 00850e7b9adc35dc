# n188: the room for a program's arguments was 2 MiB, whatever the stack's limit

**How it showed.** After `ulimit -s 65536`, a line of 3 MB still gave E2BIG. Under a limit of 256 kB one of 500 kB was accepted, and the program died of SIGSEGV.

**Found by** an independent tester.

**Cause.** The bound was a constant.

**Fix.** It is Linux's: a quarter of RLIMIT_STACK, between 128 KiB and 6 MiB.

**Test.** `room_for_arguments_follows_the_limit_on_the_stack` in guest/tests/exec.c.

**Cost.** An exec under a raised limit can hold 6 MiB in its kernel, and not 2. That made [n215](n215-commands-are-not-paid-for.md) worse.
