# n30: a large shared mapping of a file was refused

**How it showed.** A writable mapping that was larger than the chip's memory gave ENOMEM. Sparse databases ask for such.

**Found by** a tester of the core.

**Cause.** The bound on what a process may be promised was applied to all mappings. Linux applies it to private and anonymous ones.

**Fix.** As Linux.

**Test.** `a_shared_mapping_of_a_file_may_be_larger_than_the_memory`, in guest/tests/answers.c.

**Cost.** None.
