# h6: the threads of one process got different lengths of vectors

**How it showed.** On a chip with two lengths, a pool of threads that shared one `vlenb` left out a third of its elements, with no message.

**Found by** the search for bugs at a93e484.

**Cause.** The length was bound to each thread, at its own first vector instruction.

**Fix.** It is one of the process's attributes. The first thread that needs vector registers fixes it at the home. Any other moves to a core of that length, or gets SIGILL if its affinity has none. `fork` keeps it, and `exec` forgets it.

**Test.** The cases `threads_have_one_length_of_vectors` and `fork_keeps_the_length_and_exec_forgets_it` of `TestCornersOfTheInstructionSet`, in internal/kernel. The case `no_element_is_stored_after_an_unmap` of `TestVectors` pinned threads of one process to both lengths. It now has the same rounds on the same cores, in one process for each length.

**Cost.** A process's first vector instruction costs one change of its attributes. A program that pins vector threads to cores of both lengths now dies of SIGILL. Attributes have a new field.
