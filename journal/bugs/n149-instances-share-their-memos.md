# n149: the instances of a host shared the file of their memos

**How it showed.** `TestInstancesShareNothingWritable` failed after the fix of [a7](a7-majority-waits-for-one-instance.md#memos). Kernels must share no writable memory (P34).

**Found by** that test.

**Cause.** The supervisor kept all memos in one file. Each instance mapped only its own part, but was handed the whole.

**Fix.** Each instance has a file of its own.

**Test.** `TestInstancesShareNothingWritable`, unchanged.

**Cost.** The supervisor holds one more descriptor for each instance.
