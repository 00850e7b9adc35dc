# n191: one instance could write a file of the cache while another had it open

**How it showed.** It can fail `TestInstancesShareNothingWritable`, if that looks while two instances hand in samples of one program. No result depends on those.

**Found by** an independent tester.

**Cause.** All instances appended to one file of samples, and read it, with no lock. The quick checksum of a large file of the store was written in place too.

**Fix.** A process takes the samples under a lock and a name of its own, and gives them back (`withSamples`). If it cannot have the lock it keeps its batch, as when the disk is full. The checksum is replaced, as receipts are.

**Test.** `TestSamplesAreOpenInOneProcessAtATime` in internal/riscv/jit. The checksum has none.

**Cost.** A lock and two renames for each 16 KiB of samples, off the kernel's thread. A process that is killed in that moment takes the samples with it, which puts the next translation off.
