# Large heaps: checkpoints, `-j256`, and all of LLVM

`build`'s compilers end before their first checkpoint. One of LLVM's runs for 10 s and holds 400 MB, and a few run for minutes and hold 2 GB.
Unless a figure says otherwise, it is from 256 kernels on one quiet virtual machine of 8 AMD cores.

## Checkpoints
They took 15% of a compile's CPU, and we took that for the price of a stall of 3 s. It was not. The rule that a checkpoint may cost a quarter of the work had quietly
spaced them 5 s apart, and a kill stalled a compiler's neighbours for up to 6.7 s. So they had to come twice as often, for no more.

One compile, saved every 2 s, was dumped and taken apart:

| of the pages that the kernel called dirty | MB |
|---|--:|
| all | 2,018 |
| the same as before: a window is opened for writing 128 KiB at a time | 1,076 |
| changed | 395 |
| new | 436 |
| the changed and the new, counting only pieces of 256 bytes that differ | 609 |

So "the same heap again and again" was mostly pages that nobody had touched. Half of the rest is new, and any design that bounds the replay must copy that once.

| option | | |
|---|---|---|
| **Compare a digest of each page with the last one written** | 0.07 ns a byte, and 59% fewer bytes | built |
| **Pack a page word by word, against recent words** (`block.go`) | 24 to 33% of the size at 0.45 ns a byte. S2 gives 24 to 32% at 1.3, and in blocks of 64 KiB 22 to 29% | built |
| Only the significant bytes of each word; only its bytes that are not zero; its difference from the last pointer | 38 to 48%; 36 to 47%; 31 to 41% | tried on the dump |
| Write only the pieces that differ | 27% fewer bytes, or about 3% of the CPU. A load would read each page several times, and the load is what limits the interval | tried on the dump |
| Ship to one backup only | about 2.5% on one host, and more on many. The stall would depend on who wins the election | not built |
| Leave the heap out, and run the compiler again after a take-over | free, but that compiler stalls for as long as it had run, and each process needs a log of its own | not built |

A load was 14 µs a page, much of it in getting fresh pages from the host. The pages are now read side by side, and the time that a load will take is counted against the replay.

| ten kills of a compiler's kernel: the longest silence of a guest beside it, s | least | median | most |
|---|--:|--:|--:|
| before | 1.3 | 3.3 | 6.7 |
| twice the checkpoints | 0.9 | 2.9 | 4.7 |
| and pages read side by side | 0.8 | 2.6 | 3.1 |

What is left is still 16% of the CPU, with twice the checkpoints: 2.5 for packing, 0.9 for digests, 3.5 for new pages of the host's file cache, 2.5 for the rest of the writes and the sockets, and
the rest for naming every page in each checkpoint, and for faults after it. (That profile is from before blocks were found by runs of keys, which took 0.9.)
