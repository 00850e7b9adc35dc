# n15: `status` did not show a guest that waited for a lost host's memory

**How it showed.** Since [p1](p1-lost-host-kills-guests.md), a guest that wants more on a full host that stands in waits until the fault ends. `status` showed every kernel running, and nothing blocked. **Found by** a tester of that fix.

**Cause.** Only the kernel knew of the wait.

**Fix.** It is among the kernel's hints, from which its leader makes `waits_for`. The kernel's state stays `running`, since its other work goes on.

**Test.** `TestAWaitForALostHostsMemoryIsShown`, in internal/kernel.

**Cost.** One more field in checkpoints, and in an instance's status.
