# k26: a private mapping showed old bytes, and `sysinfo` showed old figures

**How it showed.** A private mapping of a file that had come with the job's folder did not show later writes, and could still be read after a truncate, which promise 2 forbids. One of a new file did as on Linux. **Found by** its author, who had written it down as a limit.

**Cause.** Such a mapping showed the file's immutable content, which needs no message.

**Fix.** It now goes to the file's pages, as a shared one does. Only a dynamic linker's mapping is still a snapshot. That says with `MAP_DENYWRITE` that the file is not to change under it, POSIX and mmap(2) leave open what it sees if the file does, and all kernels share the translation of its code.

**Test.** `TestAPrivateMappingOfAFoldersFileFollowsIt`, in test.

**Cost.** A program that maps such a file, as clang does with large sources, fetches its pages from the job's anchor, where it read them from its own host's store. Files of a root that cannot be written are as before.

## `sysinfo`
**How it showed.** It counted the memory and processes of other kernels as they were up to 8 s ago.

**Cause.** Every run of a compiler calls it, so its figures were kept and renewed in the background. A first fix asked all kernels at each call. On 256 kernels, 96 small compiles then took 89,000 to 100,000 messages for 6,300,
and 18 s for 4.7, and any compiler would wait for any kernel that is blocked. It was undone.

**Fix.** Those callers want only the total memory, and that can be seen. The kernel follows the caller's next instructions on a copy of its registers (`riscv.Discards`). If they pop the buffer off the stack without having loaded
the load, the free memory or the count of processes, nobody is asked, and the thread goes on from there ([n135](n135-sysinfo-look-ahead-is-fooled.md)). Any other call asks every kernel (`proc.Poll`). It waits for one that is silent, and after 2.5 s takes signals meanwhile.

At first it waited only three seconds, and then counted such a kernel with its last figures, so that `make -l` would not stop for a kernel that its job does not use. That was a wrong answer, and a silent one, even in a slow take-over.
No call that returns while the kernel is silent can be right. Take two runs that are the same until a kernel last speaks. In one, a process there then fills 250 MiB within that kernel's allowance, or forks, and in the other it does not.
Both are private calls, which send nothing to another kernel. So the caller's kernel has the same inputs in both runs, and being deterministic gives the same answer, which is wrong in one.
That proves only that no answer in time can be right. A late one is, and a fault may cost time but no right answer. The other way was that no fault or fork is private, and each waits until a majority has heard of it.

**Test.** `sysinfo_counts_what_has_just_happened`, in guest/tests/answers.c; `TestTotalsWaitForASilentKernel`, in internal/kernel; internal/riscv/discard_test.go.

**Cost.** A call whose figures are read takes two messages for each kernel, as `/proc/meminfo` does. `make -l` makes one for each job that it starts. A compiler's call takes none: eight small compiles on 32 kernels took 908 messages, for 1,029.
While a kernel is blocked, `free`, `uptime`, `make -l` and whatever else reads those figures waits.

**Libraries (K35), tried and not kept.** Without the test of `c.Library` in `regular.Map`, a library is mapped as any file is. 48 runs of perl from a folder on 16 kernels then sent 6,400 to 6,600 messages for 1,800, and took 1.8 to 2.4 times as long, in three pairs on a crowded host.
Every sysroot and every toolchain in a folder or a layer would pay that, so that a program whose library is overwritten in place crashes as on Linux.
