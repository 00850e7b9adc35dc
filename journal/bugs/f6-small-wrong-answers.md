# f6: seven small wrong answers of calls on memory and capabilities

**How it showed.** A cycle through a derived socket was never collected. A shared mapping of a derived `/dev/zero` outlasted a revoke. `MADV_REMOVE` refused a System V segment. `MADV_DONTNEED` over a hole discarded nothing.
A `read` to beyond a mapped file's end lost a pipe's bytes, or moved a file's offset. A child that shared its parent's memory did not clear its tid at `exit_group`.

**Found by** the search for bugs at a93e484.

**Cause.** The first is [g6](g6-socket-cycle-is-never-freed.md). `mmap` dropped the capability when it made the memory. The punch knew only files. A hole was refused before any change. `Writable` looked only at the mapping. A dying process never cleared the word.

**Fix.** The mapping's right (`caps.Backed`) has both the capability and the memory. A segment can be punched. All advice changes what is mapped, and then reports the hole. `Writable` asks for the last page of a file's mapping that it is to vouch for.
The word is cleared whenever another process has the memory, at `exec` too.

**Test.** `revoke_ends_a_shared_mapping_of_dev_zero`, `madv_remove_empties_a_segment`, `madv_dontneed_goes_past_a_hole`, `a_read_to_beyond_a_mapped_files_end_loses_nothing` and `a_child_that_shares_memory_clears_its_tid`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** A read into a mapping of a file or of shared memory may first fetch one page of it. New kinds of message.
