# ak13: a trim made a file's readers wait for a blocked one

**How it showed.** In a test of the pages' protocol, a load waited for a kernel that had only read the same page. That came with the fix of [o3](o3-reading-holes-takes-memory-without-bound.md).

**Found by** a model that read the fixes of the kernel at 6df93649.

**Cause.** A trim used a write's recall, which fences its range until every holder has answered. No other trim began meanwhile.

**Fix.** Each reader is asked by itself to forget its copies, with no fence. Its answer takes it off the lines that have not changed since.

Pinging the readers first would have left one that is blocked between the ping and the recall.

**Test.** `spec/trims` and vm/trim_test.go. `TestATrimWaitsForNoReader` failed before.

**Cost.** 8 bytes for each line. Those of a blocked reader stay, and are counted.
