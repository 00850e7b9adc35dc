# n3: after a fault had ended, guests could take more than their host has for them

**How it showed.** A host was lost and came back while some process lived on. Two guests then took 14 MiB of a pool of 12, and neither was killed. It could come to a whole pool for each kernel.

**Found by** a tester of the fixes for memory.

**Cause.** The fix of p1 let a kernel go into debt, up to the allowance that it had at any change of pools, for as long as it had a process from before. That was so on hosts that the change had not touched, and after it was undone.

**Fix.** An address space has that assurance only while its pool is smaller than one that it has known, or has a kernel from which it has been apart.

**Test.** `TestPoolsThatComeBack/grow_afterwards_7` (internal/kernel).

**Cost.** None.
