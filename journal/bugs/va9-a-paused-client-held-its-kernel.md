# va9: a paused client stopped every job of its kernel

**How it showed.** 80 stopped clients whose jobs printed, or one whose job sent on 48 connections, stopped all other jobs for two minutes.

**Found by** a model that tested clients and streams at c3ad71be.

**Cause.** A kernel's threads stand still while it has 64 MiB of unacknowledged messages. That sum included its queues to clients.

**Fix.** What waits for one client does not count against another's job, so `outbox` adds up only the queues to kernels. Credit bounds each client's: see [va13](va13-connections-had-a-window-each.md) and [nb4](nb4-every-job-kept-a-window-of-output.md).
One queue of over 64 MiB still holds the kernel. Only a job that opens and drops connections without waiting, or has over 16,000 busy ones, is known to make one. To end that client's attachment in its place would starve a slow link for good.

**Test.** `TestPausedClientsHoldUpNoOtherJob`. In the reproducer the other job's longest silence was 1 s.

**Cost.** Paused clients can make a kernel hold 2 MiB each. Those of `riscv64` and `run` keep no transcript, so no sum bounds them.
