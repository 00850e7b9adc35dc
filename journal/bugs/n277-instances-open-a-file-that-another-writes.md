# n277: instances opened a file that another had open for writing

**How it showed.** `TestInstancesShareNothingWritable` failed, about once in twenty runs: "instances 0 and 3 share holdings/3, and one can write it". The test was right, and is as it was.

**Found by** CI.

**Cause.** The fix of [p2](p2-stand-in-exceeds-host-memory.md) had each instance keep a file open for writing, whose length was the memory that it held. The others opened that for a moment to see its length and its lock,
and a core that grows does so ten times a second. The test sees only the moments at which it looks.

**Fix.** There is one empty file, which every instance opens only for reading. What an instance holds is the length of its read lock in a span of its own (internal/instance/holdings.go).

That number still goes from one instance to another by way of Linux, and not through a socket, as do the claims on a disk's room. [The design](../../docs/design.md) now says so. Neither holds any state of a guest's or a kernel's.
A stopped instance cannot be asked, and a supervisor that kept the numbers would forget those of stopped instances when it is replaced, which would bring p2 back.

**Test.** `TestInstancesWriteNoFileToSayWhatTheyHold` fails each time without the fix. `TestHoldingsAddUpAsTheyGrowAndShrink` checks the sums.
The look of the first test was also repeated without a pause, under load: it saw such a file 5 times in 1,928 looks before the fix, and never in 5,970 after it.

**Cost.** None was measured. The folder `holdings` has one file, where it had one for each instance.

An independent attack traced every file that the test's instances open, from an empty cache, and found none that one writes and another opens. The locks followed the machines through kills, pauses, lost hosts and replaced supervisors. It found [n293](n293-heaps-pass-the-hosts-memory.md), which is older.
