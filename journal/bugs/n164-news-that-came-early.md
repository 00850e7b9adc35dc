# n164: a wrong modelled time was still called sound, if the relayed news came early on the host

**How it showed.** As in [n146](n146-relayed-wait-is-called-sound.md), but the thread that sets the flag works for a while before it reads the pipe, or waits for the child.
A job of 2 s was modelled at 1.3 s, with no mark.

**Found by** a tester of the fix of n146.

**Cause.** That fix followed only calls that had waited on the host. But the host runs a slow core as fast as any, so the byte was there already. On the chip it is not.

**Fix.** A call counts too if the script has it wait for another thread (`noteNews`, in internal/insight/memory.go). It is still a test and no proof.

**Test.** `TestNewsThatWasThereAtOnceOnTheHostIsUnsoundToo`, in internal/insight.

**Cost.** A few more jobs may be marked. The events of one run of `modelled-cargo` give 34.2 s in that playing, as before.
