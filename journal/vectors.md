# Vectors

A compiler team could not run the code that it was writing: anything built for RVA22 or RVA23 died of SIGILL, with no message. The
scalar extensions are more cases in the decoder. Vectors are up to 4 KiB of state, accesses that touch a thousand pages, and instructions
whose meaning depends on a register. All times here were taken on a 32-core host with a load of 40 to 80, so trust the ratios more than the seconds.

## State only for those who use it
A thread has no vector registers until its first vector instruction traps, as one that the core lacks does. The kernel then makes them, at
that core's length. The length is one more bit among the extensions that a thread needs, so placement, the balancer and the hand-off needed no change.

The other choice, an array in `Registers`, was not built: every switch, fork, move and checkpoint copies that. With a pointer, `migrate` on 4 kernels at
scale 0.2 took 0.93, 0.94 and 1.01 s of host CPU before, and 0.96, 0.98 and 0.92 s after. `build` was not timed both ways.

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

The code is AVX-512, whose masks are `vl` and `v0`, and neither fault nor raise flags for what they leave out. There is no second back end. Registers stay in memory, which is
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

What is still interpreted is about ten times as slow as under qemu-user: NaNs, arithmetic that does not round to nearest, carries, the estimates, `vsetvl`, an access that
crosses a page, and everything on a host without AVX-512. In `BenchmarkVectorLoop` an instruction takes 3 ns translated and 106 ns interpreted, which was 221 ns before decoded
instructions were remembered.

### Without AVX-512
`GODEBUG=cpu.avx512f=off rookery bench vector --scale 0.05`, one run on a loaded host. Every answer was right. Code for RV64GC is as fast as ever there.

| kernel | qemu-user 10 | RVA23 | times qemu-user | RV64GC |
|---|---|---|---|---|
| matrix | 0.89 s | 5.3 s | 0.17 | 0.17 s |
| checksum | 0.80 s | 6.5 s | 0.12 | 0.07 s |
| search | 1.65 s | 16.3 s | 0.10 | 0.17 s |
| pixels | 0.85 s | 10.2 s | 0.08 | 0.10 s |

## The comparison
`TestAgreesWithQemu10` gives each seed 2,000 random instructions, of which three in four are vector ones, with random types, and runs each on 30 sets of operands. It compares all vector
registers, the flags and memory, and the ticks of interpreter and translator. 2,000 seeds are 120 million instructions, at 128, 256, 512 and 1,024 bits.

All differences from the interpreter were about which encodings trap. The manual reserves reading one register at two widths, and qemu-user refuses most such instructions but not all.
Rookery follows it, but for indexed segment stores, where it refuses them all. Left out of the comparison are Zicbom, which qemu-user refuses in user mode, and two cases in which
it fails an assertion: a fault-only-first load that crosses a page, and a load of whole registers whose `vstart` is past the end.

Of GCC 12's 1,592 torture programs, Debian 13's gcc compiles 1,586 with `-O3` and RVA23. Under both qemu-user and Rookery 1,577 pass and the same 9 abort.
`rookery bench build-rva23 --scale 0.15` left the same files as qemu-user.
