# xa5: files were refused while most of the memory was free

**Showed** One process got `ENOSPC` at 157,283 files, with 307 of 1,230 MiB in use and no reason given.

**Found by** a model that tested one host at its limits at c3ad71be.

**Cause** A kernel had a bound of its own on inodes and names, a quarter of a small pool, though inodes count against its allowance too.

**Fix** That bound is now the whole chip's memory, so the allowance comes first, and its refusal is explained. Names that no inode pays for, such as links, count 512 bytes each and ask for room. They had only that bound. So had directories, which take 2.6 KB of heap to a file's 0.9: without it they took 518 MiB of a host of 512, and now count 5 KiB. Shared anonymous mappings, which ask no pool, keep the old bound.

**Test** `TestOneKernelsFilesCanHaveThePool`, `TestHogsOnASmallHost`, `TestHogs`.

**Cost** The names of a directory that is spread over kernels count 512 bytes more each.
