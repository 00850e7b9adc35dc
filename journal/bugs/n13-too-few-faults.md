# n13: `ru_minflt` was far too low

**How it showed.** A process that wrote to 1,600 new pages was told of a small part of that many faults, and one that read into new pages of none. **Found by** a tester of the fix for [a5](a5-calls-that-pretend.md).

**Cause.** Only traps were counted. But one trap brings up to 512 pages, and a call makes its pages with no trap.

**Fix.** Each private page that is made for a thread counts as a fault, however it came. A page that is given ahead counts when it is given, as it does in the resident size, so the count can lead the stores by up to 512.

**Test.** `each_new_page_is_a_fault`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** None.
