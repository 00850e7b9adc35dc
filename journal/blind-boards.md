# A blind trial of the model of cores, on two more boards

## The problem
The goal of 9 right winners in 11 had been met only after the held-back results were seen ([modelled-cores.md](modelled-cores.md)).

## The rules
These were committed before any result of either board was opened.
- **Boards:** SpacemiT's A100 (in order, `vlen` 1024, rvv-bench a6082ac) and XuanTie's C920v2 (out of order, `vlen` 128, rvv-bench 1efa558). They are the real boards of rvv-bench-results e560185 that have all 18 benchmarks and had not been used.
- **Fitted:** the same nine benchmarks as before. **Held back:** the same eight, and memreverse. Each counts with its first variant, at 8,192 elements (byteswap 2,048, mandelbrot 1,024).
- **Left out:** versions called `autovec` or `libc`, and those that the board's page lacks. From the fit only, the versions of mergelines whose time depends on the data, since it works in place.
- **The fit:** it begins with `x60` for the A100 and `x100` for the C920v2, with the caches and the costs of single instructions from each board's page. A program then tries one key at a time, and keeps what lowers the mean error of the logarithms on the fitted half. The model's code is not changed.
- **The verdict:** one evaluation, by `rookery model`. The median error of the held-back loops must be under 25%, and 15 of the 18 held-back winners right, which is 9 in 11. A winner is right if the board runs the model's fastest version within a tenth of its own fastest.

## The verdict
**The error is met, and the winners are missed: 13 of 18, where 15 were needed.** The core in order has 8 of 9, and the one out of order 5 of 9. Nothing was changed afterwards.

| | loops | median error | 9 in 10 within | winners | one cycle each: error | winners |
|---|---|---|---|---|---|---|
| A100, fitted | 120 | 9% | 33% | 7 of 9 | 77% | 5 |
| **A100, held back** | 99 | **16%** | 65% | **8 of 9** | 85% | 7 |
| C920v2, fitted | 123 | 9% | 50% | 4 of 9 | 55% | 1 |
| **C920v2, held back** | 104 | **18%** | 55% | **5 of 9** | 62% | 5 |

| wrong, held back | the model's choice | the board's | which is faster there by |
|---|---|---|---|
| A100, ascii_to_utf32 | `vsseg_m2` | `ext_m2` | 1.47 |
| C920v2, LUT4 | `m1_vrgathers_m2` | `m1_vrgathers_m4` | 1.30 |
| C920v2, hist | `dup_entries_m2` | `assume_no_conflict_m2` | 1.24 |
| C920v2, memset | `m8` | `align_m4` | 1.43 |
| C920v2, trans8x8e8 | `seq_rvv_vzip_fake` | `zip_rvv_vzip_fake` | 1.53 |

The search took the mean error of the logarithms from 0.20 to 0.12 on the A100, and from 0.46 to 0.17 on the C920v2. Neither page gave sizes of caches in its text, so those stayed.

## What stands in the way
The C920v2 has only 4 winners of 9 even where it was fitted, so the model lacks terms and not data. The fitted half shows which:
- **Alignment.** The board copies in 1,130 cycles to an aligned destination, and in 1,590 to another. The model has one cost for both. That is probably `memset`'s miss too.
- **Costs that are not linear in LMUL.** Its `vslidedown` takes 0.5, 2.4, 5.3 and 20 cycles for 1, 2, 4 and 8 registers, and shares a key with shifts, which are linear.
- **One vector unit.** The board has two that take any order.

A cost for each class and LMUL, and one for a misaligned access, would be the next design. It needs a board that nobody has looked at: the X280 and the C908 remain, with older commits.

## To repeat it
Build each benchmark with clang 19, freestanding, at `-O3 -march=rv64gcv_zfh_zvfh_zba_zbb_zbs`, so that it prepares once and then calls one version for at least 3 million instructions.
Record that on one core, and divide the cycles of the version's functions by its calls. The board's time is as in [modelled-cores.md](modelled-cores.md#against-real-boards), but scaled to the exact size.
The search tries each number of `cycles` and `vector` at 0.5, 0.75, 1.25, 1.5 and 2 times its value, and one more and less, for four rounds. It keeps a gain of over 0.002, and times two samples of each loop.
The boards' scalar versions were built with other flags: `boring` of chacha20 is four times too slow for the C920v2 here, which is among its wrong fitted winners.

# The second design, and a second blind trial

## The rules
These were committed, with the design and [the scripts](experiments/blind-boards), before any time of these boards was read. Only the names of their versions and their sizes had been, to build the programs.
- **Boards:** all that are real, have RVV 1.0 and at least 15 of the benchmarks, and had not been used. SiFive's P870 (out of order, `vlen` 128, rvv-bench a9fa15f), SiFive's X280 (in order, 512, eb05bbf), and XuanTie's C908 (in order, 128, a406592). The X60's page calls the C908 its near relative, so that is the easiest.
- **The halves** are as before. The held-back one has 9, 7 and 8 benchmarks on them: 24.
- **A loop's time** is the mean over the five sizes nearest to the old one, on both sides, with the benchmark's own random alignments. The timer's cycles are taken off the board's.
- **The fit** is one run of `fit.py` for each board, as committed. It reads the board's table of single instructions and the fitted half. Nobody reads the page's text, and nothing is set by hand.
- **Three designs** are fitted: the first; its keys with the second's search; and the second.
- **The verdict** is one run of `verdict.py`, by `rookery model`. The goal is a median error under 25% on each board, and 20 of the 24 winners, which is 9 in 11.
- **The new keys are kept** if they have more winners in all than each of the other two, or as many and a lower median error on two boards.

Two faults of the scripts were mended after the fits and before the verdict, with the held-back times still unread. The P870's pages divide their figures by 20 as they draw them, which the fitted half showed as an error of 800%, so its fits were run again. And the older `poly1305` reads `instret`, which was taken for the end of a call.
