# n97: the wrong program runs, if the job's own lies behind a link through `/proc`

**How it shows.** `rookery run --dir job bin/p`, where `job/bin` is a link to `/proc/self/cwd/tools`, runs the host's `./bin/p` if that is a riscv64 program. `sh -c bin/p` runs the job's.

**Found by** a tester of the fix of [n86](n86-program-behind-a-link-of-the-image.md).

**Cause.** The client decides whether to carry a program in, and follows only the links of the image and the folders (`mounted.follow`). Those of `/proc` are the kernel's.

Still open: a fix is possible, and was not tried. The sure one is to let the kernel look for the program first, and carry it only if that fails.

**Test.** test/open/n97-program-behind-proc, which is expected to fail.
