# What an instruction takes comes from samples that fit any core

## The problem
Every instruction took one cycle. So a division by a constant that the compiler had turned into a multiplication was modelled as slower, a matrix took as long by columns as by rows,
and against a real SpacemiT X60 the median error over 208 loops was 65%, with the wrong winner in 6 benchmarks of 17.
A designer also wants to try many cores on one run ([records.md](records.md)), so what the kernels gather must not depend on the core.

## Options
Only the last was built. The others were worked through on paper.

| option | against |
|---|---|
| a cost for each class, times the exact counts | It knows no dependence, so a chain of loads costs what independent ones do. It has no addresses, no `vl` and no LMUL, and vectors were where the model was most wrong |
| simulate the chip's caches in the kernel | One run for each design, and the kernel's state grows with the cache |
| sampled distances between uses of a line (StatCache) | A line must be watched through translated code, by its page, and hot pages would always miss the TLB. It sees no conflicts, which are the whole case of a matrix by columns |
| short traces alone | A column's lines are used again 512 loads later, and a cold window takes each for a miss or each for a hit |
| **short traces, each after a long stretch of which only the lines are kept, in the order of their last uses** | The long stretch is interpreted, and the branch predictor must be fixed |

The order of last uses fills an LRU cache of any shape as the stretch would have, and its size is bounded by the lines and not by the length. This is the memory timestamp record of Barr and others.
A thread's caches are also kept from one sample to the next. A way that no sample has filled hits with the chance that the process's resident memory gives it.

A period is a 24th of the thread's life so far, up to 32 Mi instructions. Up to a quarter of a young thread is traced, and 512 Ki instructions in each period of an old one.
With periods of up to 128 Mi, eight compiles had a doubt of 9 to 11%, at two standard errors, and now have 5 to 7%. Three runs of them were modelled at 2.79, 2.67 and 2.96 s, the last with today's periods: their time is that of one thread.
A period is also a 32nd of what the job has run on its kernel, up to 4 Mi. With a 512th, recording 1,024 short processes took 87 s of CPU, and it now takes 35. The modelled time moved by 0.2%.
The interpreter has one test for nil more, which is 1.5% of its host instructions by callgrind, and translated code has none. A loop of its own would have spared that, but would have had to repeat whatever the interpreter learns later.

## The pipeline
One pass, with a time for each register and unit, serves cores in order and out of order. Three things came from the references:
- **The front end runs ahead.** Under gem5 a loop of 16 independent instructions took 13.2 cycles, and one of 14 dependent ones 14.1. So a jump's cost hides behind a stall. The first form added the two.
- **A vector instruction with a scalar result holds its unit.** Without that, the X100's count of UTF-8 was four times too fast. With it and a new fit, the mean error on the fitted half went from 28% to 14%.
- **A wrong guess:** that the X60's `memcpy` is slow because it is misaligned. The fit raised the cost of a store to match, and `memset` came out 52% too slow. The board's aligned copies are no faster. A cost for turning between loads and stores replaced it.

## Against real boards
The data is that of Olaf Bernstein's rvv-bench-results (e560185, MIT licence), for the X60 and the X100. The code is rvv-bench at e1b462f, which the X60's page names. The X100's page names a later commit, and its loops were matched by name.

The 17 benchmarks were split by their places in the Makefile, before any was run. **Fitted:** memcpy, utf8_count, mergelines, chacha20, ascii_to_utf16, byteswap, LUT6, base64_encode and trans8x8e16.
**Held back:** memset, strlen, mandelbrot, poly1305, ascii_to_utf32, LUT4, hist and trans8x8e8.

The cost of each vector class began as that of the published table of single instructions. One key at a time was then tried at a few values, and kept if it lowered the mean error of the logarithms on the fitted half.
That set `load`, the vector latencies, `dispatch`, `turnaround`, `set_length` and `indexed`, and for the X100 also the width, `add`, `logic` and the bandwidth. The X100's first caches are as in the diagram on its page. The other sizes were not checked against a source.
Scalar division, floating point, `mispredict`, and the latencies of L2 and memory are guesses: these loops hardly depend on them.

| X60, about 8 KiB | median error, fitted half | held back | winners: fitted half | held back |
|---|---|---|---|---|
| one cycle each | | 66% | 5 of 9 | 6 of 8 |
| from the table alone | 11% | not looked at | 9 of 9 | |
| **the first fit: the one blind trial** | 9% | **22%** | 9 of 9 | **4 of 8** |
| `turnaround`, `set_length`, and the table's cost of a store again | 13% | 14% | 9 of 9 | 4 of 8 |
| **the comparison mended, as shipped** | 13% | **14%** | 9 of 9 | **6 of 8** |

So the goal of 25% was met blind, and that of 9 winners in 11 only afterwards: 15 of 17, against 13. No key was fitted to the held-back half, but its errors showed what to change. The mending was this:
- Four loops were left out. At that commit, `mandelbrot_rvv_f16_m1` is the same code as `_m2`, and `hist`'s `assume_no_conflict` is the same for every LMUL, yet the X60's page gives them different times. Its figures must be of other code.
- `hist` clears 1.6 MB before each call, so its loops were 2% of the run and had one sample or none. The call is now repeated 100 times in between.

The two winners that are still wrong: in `memset` the model has LMUL 2 as fast as 8, where the board takes 26% longer. In `ascii_to_utf32` the output outgrows L1, and the board's segment stores then cost three times what the model says.
The X100 has 8% and 12%, and 6 and 7 winners. Its first trial gave 12%, and 6.

On 4 MiB, every third loop was run, and only the bandwidth was fitted. The held-back errors are 38% and 21%. The X60 is up to eight times slower there than the model when a loop stores to lines that miss.
Ten of those 63 loops got no sample, and are not counted: they were one phase of under a million instructions after tens of millions. The report says how many instructions are in such functions.

**To repeat it:** build each benchmark with clang 19 at `-O3`, so that it calls one version many times at one size, with its own preparation before each call. Give its assembler symbols a type and a size.
Run it with `--record` on a core with `vlen = 256`, and take the function's cycles from `rookery model`. The size is 8,192 elements, but 2,048 for byteswap and 1,024 for mandelbrot.
From the board take the median of the five nearest sizes, less the least time of any version at size 1, which is the timer's. Versions called `autovec` or `libc` are left out, since they are another compiler's or library's.

Two later trials were blind, and the models were fitted anew: [blind-boards.md](blind-boards.md).

## Against gem5
gem5 26.0 (253fdb8), in its mode that emulates system calls, with `RiscvMinorCPU` as it comes, at 3 GHz. Both first caches have 32 KiB, 4 ways and latencies of 2. L2 has 256 KiB, 8 ways and latencies of 20.
Memory is `SimpleMemory`, with 50 ns and 12.8 GB/s. There is no prefetcher.

`minor` was set by hand from sixteen small loops there: chains and runs of each class, a random branch, and pointer chases in L2 and in memory. The three programs were then run once, and nothing was changed.
They are static, by gcc 12 at `-O2`. On Rookery, `call_cycles` and `fault_cycles` are 0, since gem5 charges for neither.

| ms | one cycle each | `minor` | gem5 | error |
|---|---|---|---|---|
| EEMBC's CoreMark (96a71e4), `0 0 0x66 10` | 1.19 | 1.48 | 1.464 | +1% |
| 512 by 512 longs, one store to each line and two sums by rows | | 6.46 | 6.217 | +4% |
| the same, by columns | | 37.27 | 37.75 | −1% |

CoreMark's 96 samples leave 8% of doubt, so its 1% is partly luck. gem5's out-of-order core was not compared.
