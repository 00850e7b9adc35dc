# n89: a kernel that is too large for its disk, with no process to blame, takes its mail at a crawl

**How it showed.** On a disk of 500 MB a guest wrote a file of 400 MB that compresses well, and then wrote noise over it. A later job on that kernel did not get 200 MB of input in a minute.
So it is with 180 MB in message queues, semaphores, or the sockets of a tiny process, on a disk of 200 MB. **Found by** a tester of the operator's tools, and repeated by another.

**Cause.** Only what makes files longer is refused for want of disk, and only processes with memory of their own are killed for it. No checkpoint fits, so the log cannot be cut, and the kernel's mail is slowed down to spare the disk.

**Still open.** [n88](n88-full-pipes-fill-the-disk.md) stopped such a checkpoint from filling the disk, but not the growth itself. That needs a refusal of writes to pages that exist, which a store through a mapping cannot be given, and was not tried.
Nothing was seen to be lost. Small jobs still run, and once the file was cut short the kernel was as fast as before. After 90 s or more of input on a disk of 100 MB, `up` found no room to write the long logs again; where it was tried a second time it succeeded.

**Reproducer.** test/open/n89-unsaveable-kernel-crawls.
