# Vectors

A compiler team could not run the code that it was writing: anything built for RVA22 or RVA23 died of SIGILL, with no message. The
scalar extensions are more cases in the decoder. Vectors are up to 4 KiB of state, accesses that touch a thousand pages, and instructions
whose meaning depends on a register. All times here were taken on a 32-core host with a load of 40 to 80, so trust the ratios more than the seconds.

## State only for those who use it
A thread has no vector registers until its first vector instruction traps, as one that the core lacks does. The kernel then makes them, at
that core's length. The length is one more bit among the extensions that a thread needs, so placement, the balancer and the hand-off needed no change.

The other choice, an array in `Registers`, was not built: every switch, fork, move and checkpoint copies that. With a pointer, `migrate` on 4 kernels at
scale 0.2 took 0.93, 0.94 and 1.01 s of host CPU before, and 0.96, 0.98 and 0.92 s after. `build` was not timed both ways,
but of 11,133 samples in a profile of it, 4 were in any function for vectors.

`sched_setaffinity` forgets what a thread has needed if no core in the set has it. It cannot forget the length, which compiled code keeps in its
frames, so that call fails with EINVAL.

## Accesses
A scalar access finds all its pages and then happens whole. For a vector access that would mean holding every page at once against other kernels. It goes
element by element instead, and a fault leaves `vstart`, so it needs one or two pages to get on. `vstart` is saved, moved and put in signal frames like any register.
Each element asks the TLB in its turn, so promise 2 needs nothing new.

## The translator
Units are translated whole and ahead of time, so `vtype` is not known as it is to a translator of blocks. Each `vsetvli` is followed forwards through the
branches, and the instructions that it reaches are translated for its type, behind one comparison. A load or a mask operation tests only VLMAX, since gcc
reuses a type of another width for those. The length of registers is part of a translation's key. Cores without vectors count as 128 bits, so only a chip
with longer ones translates a file twice.

The code was at first AVX-512, whose masks are `vl` and `v0`, and neither fault nor raise flags for what they leave out. It is [now AVX2](#one-back-end-for-avx2). Registers stay in memory, which is
why the vector build is slower here than the scalar one: at 128 bits, an instruction does four words and waits for the store before it.

`rookery bench vector`, on 16 kernels:

| kernel | qemu-user 10 | RVA23 | times qemu-user | RV64GC |
|---|---|---|---|---|
| matrix | 20.4 s | 1.19 s | 17.2 | 0.98 s |
| checksum | 11.5 s | 1.22 s | 9.4 | 0.55 s |
| search | 33.5 s | 2.97 s | 11.3 | 1.99 s |
| pixels | 15.7 s | 4.15 s | 3.8 | 1.13 s |

**A wrong guess** was that other rounding modes, narrow conversions and halves are rare enough for the interpreter. Of 19 other loops, written after the
translator, 14 ran between 1.2 and 12 times as fast as under qemu-user, and these five did not. gcc changes `frm` to vectorize `floorf` and `roundf`.

| loop | qemu-user 10 | interpreted | translated |
|---|---|---|---|
| `floorf` | 2.8 s | 27.2 s | 0.45 s |
| `roundf` | 3.4 s | 27.3 s | 0.48 s |
| floats to 16 bits | 1.4 s | 5.9 s | 0.30 s |
| vectors of halves | 1.9 s | 5.3 s | 0.20 s |
| scalar halves | 1.5 s | 10.0 s | 0.77 s |

What is interpreted is up to ten times as slow as under qemu-user. In `BenchmarkVectorLoop` an instruction takes 3 ns translated and 106 ns interpreted, which was 221 ns before decoded
instructions were remembered.

## One back end, for AVX2
On a host without AVX-512 every vector instruction was interpreted, and `vector` ran at 0.08 to 0.17 times the speed of qemu-user. Such hosts are common.

| option | |
|---|---|
| a quicker interpreter, with a loop for each width | not built. It would still leave generated code for each instruction, which qemu-user does not |
| AVX2 beside AVX-512 | not built. Each host would test only one of them |
| AVX-512 alone | lost. It is in cb74dfa |
| **AVX2 alone** | chosen |

AVX2 lacks three things.
- **Masks.** An instruction is written twice. If `vl` is VLMAX, which one comparison shows, nothing is masked or merged. Otherwise code out of line blends the result with the old contents,
  and gives floating-point operations zeros for what is not active, so that they raise no flag. A store then writes back the bytes that it leaves out, which nobody can see, since the core alone has the page.
  More than four of the host's vectors are a loop, so no instruction's code grows with the length of the registers.
- **Registers.** Scalar code leaves only two free. An instruction that needs more borrows the mirrors of the rarest floating-point registers, and loads them again.
- **Operations.** Products, minima and conversions of 64 bits are each a few instructions.

**A wrong guess** was that this would be a second best, for old hosts. It is as quick or quicker on a host with AVX-512, at 128 bits: a masked result had always waited for the old contents, though nearly every
iteration of a loop is full. These are nanoseconds for an element, in two runs on a shared host, between which the last five rows got code of their own.

| loop | qemu-user 10 | AVX-512 | AVX2 | at 512 bits: AVX-512 | AVX2 |
|---|---|---|---|---|---|
| `a*x + y`, floats | 24, 38 | 2.5, 2.5 | 2.0, 2.1 | 1.8, 2.3 | 1.3, 0.8 |
| `floorf` | 33, 63 | 5.7, 5.8 | 4.0, 3.3 | 2.6, 2.7 | 1.9, 2.3 |
| halves | 28, 38 | 2.3, 2.4 | 1.2, 1.2 | 1.1, 1.2 | 1.5, 1.4 |
| products of 64 bits | 61, 62 | 5.2, 4.8 | 3.3, 4.3 | 2.9, 2.9 | 2.4, 1.4 |
| a store under a condition | 39, 40 | 2.7, 2.8 | 2.3, 2.0 | 1.5, 1.4 | 1.6, 0.8 |
| loops of seven elements | 21, 28 | 2.4, 2.3 | 2.4, 1.4 | 2.8, 2.8 | 3.1, 2.0 |
| floats, in groups of eight registers | 6.7, 10 | 1.0, 1.1 | 1.0, 0.9 | 1.1, 0.9 | 1.1, 1.4 |
| segments of four bytes | 5.6, 7.1 | 4.9, 4.4 | 4.0, 2.0 | 3.6, 4.8 | 4.9, 2.4 |
| carries | 31, 57 | 166, 186 | 166, 3.0 | 82, 66 | 85, 1.5 |
| a clip from 64 bits | 13, 28 | 46, 49 | 63, 1.4 | 36, 24 | 29, 0.9 |
| a clip that rounds to even | 9.1, 11 | 32, 31 | 44, 0.7 | 24, 19 | 25, 0.7 |
| the greatest float | 24, 30 | 52, 53 | 69, 3.1 | 28, 32 | 47, 1.6 |

Of 31 such loops, 30 ran in the second at least three times as fast as under qemu-user at 128 bits. The other uses `vfrec7`, and takes 2.4 times as long. Still interpreted are the two estimates, `vfclass`, reversals of bits,
sums of halves, rounding to odd, saturating and averaging at 64 bits, `vsetvl`, NaNs, floating-point arithmetic that does not round to nearest, and an element that crosses a page. New among them are conversions to integers
beyond 2^51, or from singles to unsigned words beyond 2^31, and to singles from integers beyond 2^53.

`rookery bench vector --scale 0.25`, on 256 kernels, on an idle AMD EPYC of 32 cores that has no AVX-512. Three runs:

| kernel | qemu-user 10, s | RVA23, s | times qemu-user | RV64GC, s |
|---|---|---|---|---|
| matrix | 4.6, 4.5, 4.9 | 0.37, 0.36, 0.37 | 12.3, 12.7, 13.1 | 0.37, 0.33, 0.44 |
| checksum | 3.5, 3.6, 3.7 | 0.35, 0.54, 0.59 | 9.9, 6.8, 6.2 | 0.20, 0.19, 0.26 |
| search | 10.2, 10.3, 10.5 | 1.23, 1.21, 1.22 | 8.3, 8.5, 8.6 | 0.77, 0.80, 0.79 |
| pixels | 4.7, 4.8, 4.9 | 1.13, 1.10, 1.13 | 4.2, 4.4, 4.4 | 0.34, 0.34, 0.34 |

## The comparison
`TestAgreesWithQemu10` gives each seed 2,000 random instructions, of which three in four are vector ones, with random types, and runs each on 30 sets of operands. It compares all vector
registers, the flags and memory, and the ticks of interpreter and translator. 2,000 seeds are 120 million instructions, at 128, 256, 512 and 1,024 bits.

All differences from the interpreter were about which encodings trap. The manual reserves reading one register at two widths, and qemu-user refuses most such instructions but not all.
Rookery follows it, but for indexed segment stores, where it refuses them all. Left out of the comparison are Zicbom, which qemu-user refuses in user mode, and two cases in which
it fails an assertion: a fault-only-first load that crosses a page, and a load of whole registers whose `vstart` is past the end.

Of GCC 12's 1,592 torture programs, Debian 13's gcc compiles 1,586 with `-O3` and RVA23. Under both qemu-user and Rookery 1,577 pass and the same 9 abort.
`rookery bench build-rva23 --scale 0.15` left the same files as qemu-user. The 2,000 seeds, the torture programs and that build were all run again on the code for AVX2, with the same results.
