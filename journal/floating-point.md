# Floating point: integers for the truth, the host for speed

## The problem

A replica replays its primary's instructions, and a guest can read its exception flags and choose a rounding mode. So every result
and flag must be exactly RISC-V's, on any host. Go offers one rounding mode and no flags, and we found no well-kept softfloat
library for Go.

## Options

1. **Integers only.** One generic implementation for both widths, in which every inexact result goes through one `pack`.
2. **The host first.** Take the host's result when the mode is round-to-nearest-even and the result is far from overflow and
   underflow. Then only Inexact can arise, and an exact error term tells whether it did.
3. Setting the host's control register from assembly was not built. x86 has no ties-away mode, and its NaNs, minimum and
   conversions differ, so option 1 would have been needed anyway.

Both 1 and 2 are in the tree, since 2 falls back on 1. Binary64, one run of `BenchmarkOperations` on a shared Xeon at load 6,
including 1.8 ns for the benchmark's own call:

| ns | add | multiply | divide | root | fused multiply-add |
|---|---|---|---|---|---|
| integers | 21.2 | 19.5 | 16.1 | 14.1 | 21.1 |
| host first | 3.3 | 4.7 | 3.9 | 6.6 | 3.8, once Inexact is set |

A gain of 2 to 6 times is worth one file. Comparisons (4.8 ns) and conversions (9 to 11 ns) use integers only.

## How we know that it is right

There are two oracles, and neither shares code with the package: `math/big` (compute exactly, then round) for arithmetic, and the
real instructions under qemu 7.2 for all 38 operations. Each case runs in five modes, with Inexact clear and with it set. One long
run against qemu, of 2 million random cases for each operation and mode on top of the edge cases, found no difference.

The tests passed at the first attempt, with every statement covered, which proves little. So we broke the code in nine ways: a
guard of a host path loosened, tininess before rounding, a sticky bit dropped. Seven were caught by both oracles. Of the other two:

- Dropping the sticky bit when a product is aligned by fewer than 64 places was a real gap in the tests. It shows only when a
  product has some 70 zeros and then a one, which random operands never gave. The tests now build such products, as
  (1+ε)(1-ε+ε²) = 1+ε³, and catch it.
- Ignoring the low word in a shift of 64 or more changes no result. Only a product has a low word; the other addend then has
  none, and what is left of the product's high word already acts as a sticky bit.

## Results stay in the host's registers, and NaNs are tested late
Each `fadd.d` was six instructions: a copy, the sum, a test, a branch, a store to the State and a copy. Each load and store went through an integer register, and each single's box was tested at every use.

| option | verdict |
|---|---|
| Test all results late, as the prototype did | Not exact. The host raises no flag for infinity times zero plus a quiet NaN, and RISC-V does |
| Treat a run of arithmetic as a transaction, and leave all of it to the interpreter after a NaN | Exact, but a run would end at every integer instruction, which cannot be done twice. Not built |
| Let NaNs stay untested across loads | A fault would show the host's NaN, and the interpreter's replay would differ. Not built |
| **Mend plain results in place before the next access, jump or exit; test fused ones at once** | Chosen. One comparison tests two results, and all that were computed into them |

Eight registers are now written to the State only on leaving generated code, loads and stores use the vector registers, and a box is tested once in a region. These were not timed apart.
Four small C loops at `-O2`, written for this measurement, on one kernel of a busy Xeon. Seconds, the median of three, with about 0.1 s of start-up. Native code is scalar, with fused instructions.

| | native | before | after | times native |
|---|--:|--:|--:|--:|
| Mandelbrot set | 0.94 | 1.35 | 1.07 | 1.1 |
| product of matrices | 0.83 | 2.93 | 2.50 | 3.0 |
| stencil of singles | 0.66 | 4.26 | 2.55 | 3.9 |
| `sin`, `exp` and `log` | 0.35 | 1.40 | 1.05 | 3.0 |

The aim was 3, so the stencil misses it. We take the rest to be the tests of addresses against the window, the count of instructions, and a test before each access, which makes most runs short.
**A wrong guess:** that no integer instruction has an exit. Divisions do, and the comparison with the interpreter found that at once.
