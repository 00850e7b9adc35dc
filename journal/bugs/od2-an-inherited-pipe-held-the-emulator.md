# od2: an inherited pipe held `riscv64` for ever

**Found by** a model that tested the fixes of what a job leaves running.

**How it showed.** A daemon polled an inherited listening socket, or filled a pipe that the harness read only afterwards. The command never ended, and said nothing.

**Cause.** Any wait on a descriptor without `POLLOUT` passed for a writer's, and cost no patience.

**Fix.** Only a descriptor that a guest has written counts. That includes a writer that waits in `poll`. Its wait is work, since the reader may be waiting for the command. After a minute the command says so, and gives 125.

**Test.** `TestTheEmulatorWaitsForAChildThatHoldsWhatItHasInherited/a_poll_of_a_full_one`. The minute itself is too long for a test on a real chip, and only the reproducer shows it.

**Cost.** A reader that keeps a last child waiting for a minute in all gets 125. 0.4.0 gave 0, and dropped the bytes.
