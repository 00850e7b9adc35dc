# n109: a file that only a mapping held stayed open, and locked, after munmap or waitpid had returned

**How it showed.** A process took `flock`, mapped the file, closed it, and then unmapped it or ended. With a link broken, another kernel still found the lock held after `munmap` or `waitpid` had returned.
With no fault, IN_CLOSE_WRITE was not yet in the queue. `F_SETLEASE` could also fail after the `close` of a file that had moved with its process.

**Found by** an independent tester.

**Cause.** A mapping gave its reference back with `Cap.Release`, which does not wait. And the close of a file that had moved only posted its news to the kernel that has its hold.

**Fix.** What comes of removing mappings is gathered in a `vm.Aftermath`. `munmap`, `mmap` and `mremap` wait for it at the arena's home, after they have given up their turn. An exit and an exec wait for it on every kernel
that knows the space. These are the waits that `close` already had, and none depends on a guest. The close of a moved file waits for its holder.

**Test.** The cases `mapped_file_*` in guest/tests/opens.c, and `TestTheCloseOfAMovedFileWaitsForItsHolder` in package fs.

**Cost.** Those calls take as long as a `close` if they end the last use of a file. An exit or exec of a process that spans kernels has one more round trip, and so has the close of a file that has moved.
`dropSpace` is now a request, and some requests have new fields.

Two other last references were still given up without waiting. That is [n155](n155-close-by-the-way-comes-late.md).
