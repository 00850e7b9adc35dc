# p1: the loss or drain of a host killed a guest, or refused its writes

**How it showed.** Three guests on three hosts each held 61% of one, and only took again what they had given back. When a host was lost or drained, one was killed or got ENOSPC.

**Found by** the search for bugs at a93e484.

**Cause.** Kernels that move share the pool of their new host, and what does not fit is a debt. Whatever came free went to that debt, and the borrower then took the dry pool for a full one.

**Fix.** Two rules come before any refusal or kill.
- A kernel may go back into debt, up to the allowance that it had at the change, for as long as it has a process that is older than the change. So steady guests do not notice, after a drain, a removal or a hand-back too.
- The pools say which kernels are away from their hosts. While those on the other side of that line hold more than a sixteenth of a pool, whatever wants more waits. That ends when the host is back or has been removed.
  So does a kernel whose stand-in is smaller than its own host. Such a pool also counts what its kernels use, and not their margins.

Once a host has been removed for good the chip is smaller, and a guest that grows beyond it is killed as on any chip. spec/allowance has the new step.

**Test.** `TestALostHostKillsNothing` and `TestPoolsThatComeBack/grow_on_less_9` (internal/kernel).

**Cost.** On a full host that stands in, even a guest that would never have fitted waits until the fault ends, and so do others that need memory there. The host holds what its guests held before the fault: see p2.
`Regroup` has one more field.
