# f1: a kernel went on reading zeros from a page that another had written

**How it showed.** A thread stored 42 and ended, and after `pthread_join` a thread on another kernel loaded 0. The page had been read while its
anonymous mapping was read-only, and was made writable later.

**Found by** the search for bugs at a93e484.

**Cause.** A mapping that has never been writable shows zeros whoever holds its pages, and a guess can take a page for writing whatever its mapping allows.
`arena.protect` flushed nothing when an anonymous mapping only gained rights: it counted on a recall of the page, which had already left.

**Fix.** `arena.protect` flushes every readable mapping that has not been writable yet. The other places that set `written` do so only to mappings that allowed nothing.

**Test.** `TestZerosGoWhenAMappingBecomesWritable` (internal/kernel/vm).

**Cost.** One flush of the range, the first time that read-only anonymous memory is made writable.
