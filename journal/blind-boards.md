# Blind trials of the model of cores, on five more boards

The first trial is below, and [the second](#the-second-design-and-a-second-blind-trial) follows it.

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

## The verdict
**The winners are missed again: 17 of 24, where 20 were needed.** The cores in order have 13 of 15, which would pass, and the one out of order 4 of 9. The error is met on two boards, and is on the line for the X280.

| held back | loops | one cycle each | the first design | its keys, the new search | **the second** | 9 in 10 within | on the fitted half |
|---|---|---|---|---|---|---|---|
| C908 | 82 | 66%, 6 of 8 | 8%, 6 | 7%, 6 | **5.2%, 7** | 20% | 5%, 9 of 9 |
| X280 | 71 | 80%, 3 of 7 | 22%, 5 | 25%, 5 | **25.0%, 6** | 85% | 13%, 7 of 8 |
| P870 | 99 | 78%, 4 of 9 | 31%, 6 | 33%, 4 | **23.9%, 4** | 95% | 13%, 7 of 9 |
| winners | | 13 | 17 | 15 | **17** | | |

**The keys are kept, but only by the rule's last clause:** as many winners as the first design, and a lower error on two boards. The gain of seven winners that the design had on the boards that it was made on did not carry over.

| wrong, held back | the model's choice | the board's | which is faster there by |
|---|---|---|---|
| C908, ascii_to_utf32 | `vsseg_m2` | `ext_m2` | 1.15 |
| X280, hist | `assume_no_conflict_m1` | `dup_entries_m4` | 2.60 |
| P870, hist | the same | the same | 1.17 |
| P870, ascii_to_utf32 | `ext_m2` | `ext_m1` | 1.16 |
| P870, mandelbrot | `f32_m1` | `f32_m2` | 1.56 |
| P870, memset | `align_m2` | `align_m4` | 1.94 |
| P870, memreverse | `vlse_m2` | `m1_vrgatherei16_m2` | 5.70 |

## What was tried for it
This was on the four boards that had been seen, whose other halves therefore chose the design. Each row is one search, and a winner or two is noise: the search's small changes moved them as much.

| design | winners of 36 | median error: X60, X100, A100, C920v2 |
|---|---|---|
| the first | 24 | 11, 18, 10, 21 |
| its keys, with the new search and first guesses | 26 | 6, 17, 9, 22 |
| with all that the next six rows leave out | 31 | 10, 16, 6, 10 |
| without costs for a misaligned access | 26 | 11, 17, 8, 11 |
| without classes for slides, comparisons, extensions and strided stores | 30 | 10, 19, 5, 14 |
| without a bound on the vector instructions that wait | 30 | 10, 16, 6, 13 |
| without a second unit, and one for stores | 32 | 10, 13, 6, 17 |
| without a cost for each LMUL | 32 | 7, 14, 6, 10 |
| without a delay of issue after `vsetvl` | 31 | 10, 16, 6, 8 |
| with each vector unit in order | 31 | 10, 11, 6, 15 |
| without the cost for each LMUL and the delay | 31 | 7, 18, 7, 9 |
| that, with a fixed cost for each load and store | 30 | 9, 17, 6, 10 |
| that, with alignment as its only new key | 27 | 9, 19, 5, 17 |
| **as tried blind:** without those two, and with the search's last rule | **31** | 7, 18, 7, 12 |

**A wrong guess:** that a cost for each LMUL was what the model lacked. It fits the fitted half better, and the other no better. [Its patch](experiments/blind-boards/by-lmul.patch) is for 7e5fe549, and has the other keys that lost. Alignment is most of the gain.

The new search weighs a version by how near it is to winning, counts the error between a benchmark's versions as well as their own, pulls each key towards its first value, and also reads the aligned variants.
Its last rule keeps a cost that the board's table measures within a factor of two. Without it the C920v2's `multiply` went from 0.5 to 8.75, and `poly1305` came out four times too slow.
The first guess for a fault-only-first load is 14 cycles, from the four boards' `strlen`, since no fitted benchmark has one.

## What is shipped
The four older models were fitted anew, and `c908` is the blind fit. The fits to the X280 and the P870 are only [here](experiments/blind-boards/fits): the P870's has strided loads for nothing, which would mislead whoever began from it.
Two figures were set by hand afterwards, since the search had left them where they are not true: the A100's `store` from 0 to the table's 0.25, and the C920v2's width from 2 to 3. None of this is blind.

| the other half, by `rookery model` | X60 | X100 | A100 | C920v2 |
|---|---|---|---|---|
| the old models | 10%, 5 of 9 | 14%, 4 | 16%, 9 | 21%, 5 |
| the new | 7%, 6 | **20%**, 8 | 6%, 9 | 11%, 8 |
| the new, on 4 MiB | 27% of 23 loops | 20% of 25 | | |

The X100's error has grown, for four more winners. On 4 MiB every third version was run, but not mandelbrot's, and those with under 1,000 sampled instructions or that are left out elsewhere do not count. The X60's `strlen` is there ten times as slow as the model's.

## What stands in the way now
- **The bound.** A winner must be within a tenth, and the error on the fitted half itself is 4 to 13%. Where the board's best versions are closer than twice that, the choice is partly luck: the fitted halves have 23 of 26.
- **Keys that the fitted half hardly sees.** The P870's `strided` went to 0 at no cost there, and lost memreverse by 5.7 times. Bounding it by the table, like the arithmetic, is the obvious mend, but it cannot be tried blind.
- **No order between vector stores and later loads.** `hist` is wrong on the X60, the X280 and the P870, always for the version whose indexed load follows a store to the same words. That this is the cause is a guess.
- **No board is left.** Every real board of rvv-bench with RVV 1.0 and at least 15 benchmarks has now been seen.

## To repeat the second trial
Take commit e7cd806c, since a fit begins from the shipped `x60` or `x100`, and today's [scripts](experiments/blind-boards). Let `WORK` be a folder with clones of rvv-bench as `rb` and of its results as `res`, and an empty `fits`.
Apply `zfit.patch`, and build `./internal/zfit` and `./cmd/rookery` into that folder. It all takes about five minutes.

```sh
python3 build.py p870 && $WORK/zfit trace p870 128 $(ls $WORK/bin/p870) && python3 record.py p870
for design in first search second; do python3 fit.py $design p870; done
python3 verdict.py p870
```
