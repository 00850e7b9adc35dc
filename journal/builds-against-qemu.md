# Builds against qemu-user: where each aim stands

## The problem
Builds were to make 8 times qemu-user's speed, with no slow step around them. Some rows had never been measured at full size, and the pipelines' figures rested on [a wrong answer](pipelines.md#wide-pipes-were-taken-out).
**One aim of seven is met.** Figures are of 256 kernels on 32 virtual EPYC cores, with `power`, in times qemu-user 7.2's speed. Those marked † are new, by [these scripts](experiments/projects).

| | today | aim | roofline | designs tried | what stands in the way |
|---|---|--:|--:|---|---|
| `build` | 5.7 to 6.1 | 8 | 14 | [A spared gateway, companions](cheaper-builds.md); [settled scripts, large programs](a-builds-path.md); [kept files](reopening-a-log.md); humble compilers and spare cores, below | The time in `cc1` alone is 6.8 s of a batch's 9.5 |
| C++ under ninja, with tests, an edit and a rebuild † | 3.2 on a new host; then 4.0, 3.8 | 4.5 | about 8 | [Profiles in the image](first-builds.md); large programs | Long compiles and one long link, in generated code |
| a whole package with configure and tests † | 6.6 and 7.2, on 3 crowded cores | 10 | not computed | Those of `build`; [announcements](oldest-first.md) | A serial script with a flat profile |
| lld; mold | 0.90; 0.50 | 1.1; 0.9 | 1.04; 0.54 with free checkpoints | [No saved heaps, and five more that were sized](saving-a-linkers-heap.md); [threads on trial](spreading-threads.md) | One kernel runs what qemu-user gives to 32 threads |
| tiny static tests: one at a time; four | 0.37; 0.33 | 0.9; 0.55 | 1.7; 1.2 | [A start on the gateway, a lighter client, a stub](tiny-tests.md) | The command's start takes as long as qemu-user's whole test |
| a wide pipeline † | 0.08 to 0.27; a few heavy stages 0.33 to 0.41 | 0.7 | see below | [Wide pipes, exact batches, placed stages](pipelines.md) | 64 KiB for each round trip |
| threads that share little | stencil 0.37 to 0.51; product 0.48 to 1.17 | 1 | not computed at this size | [Threads on trial](spreading-threads.md); [habits](habits.md) | Each page that crosses is a round trip, and is logged three times |
| Lua on `corvid` as placed, against its modelled time † | **1.00** | 1.2 | 1 | [Fast cores for four hops](cheaper-builds.md) | Met |

On `corvid`, `-j8` took 3.55 s both ways. `-j256` took 2.887 s as placed for 2.883, on 3 cores of another host. Each is one run, and their outputs were not compared.

## Whole projects
Ninja 1.12.1 is built by cmake and `ninja -j32` at `-O2`, with its tests. Each step is a job in a live folder, and each run has a new chip. The first also made the translations, and lost 16 core-seconds to other tenants.

| s | qemu-user, once | the chip, in three runs | times its speed, in the last two |
|---|--:|--:|--:|
| cmake | 16.3 | 6.5, 4.0, 3.7 | 4.1, 4.4 |
| the build | 160.4 | 48.5, 38.9, 41.5 | 4.1, 3.9 |
| its tests, which sleep for 1 s | 5.6 | 2.7, 2.5, 2.6 | 2.2 |
| one file edited, and eight links | 34.3 | 9.9, 8.7, 8.7 | 3.9 |
| nothing to do | 0.1 | 0.21, 0.17, 0.16 | under 1 |
| libogg: configure; make; check | not measured | 11.5, 10.5, 10.0; 2.4, 2.3, 2.5; 0.4 | |
| libmd, which nobody has tuned on | not measured | 11.1, 11.4, 11.9; 3.7, 3.8, 3.5; 1.8 | |

qemu-user's runs of the two packages did not end in the time that we had on that machine. Two serial scripts ran beside its last three steps of Ninja.
On 16 kernels and 3 cores of a crowded host, once each, libogg took 16.3 s for qemu-user's 107, and libmd 22.1 for 159. qemu-user had other cores of that host, and the same `-j`. All 168 and 192 files were equal.

Ninja's 253 files were compared in full on those 16 kernels. Every object and program of the project was equal. Six files of cmake's differed: three name the host or its Linux, and three are of its probe for LTO, whose sections GCC names at random.
At full size the script printed only the first four that differed, which were among those six, so there the objects were not shown to be equal.

**These showed no gap that a small change would close.** Of the rebuild's 25 billion instructions, 15 are one run of `ld` and 8 the compile, and those two take 6.5 of its 9 s on three cores.
libogg's configure runs 1,900 processes. In one run of 10.7 s on crowded cores, they ran for 6.9, of which `cc1` had 2.9. It slept for 1, waited 1.7 for the folder's server, and 0.7 for names in `/tmp`.
Each of those takes two round trips, to its shard and from there to the home. To keep `/tmp` whole until it is hot would save one, or 3%. That changes a protocol, and was not built.

## A shorter configure does not shorten `build`
We had guessed that zlib's serial `configure` set a batch's time, and that it was slow because compilers kept loops from their cores. [Two knobs](experiments/projects/knobs.py) were turned on one warm chip, batch by batch, with the probe.
Outputs were not compared, and other tenants took 25 core-seconds in all.

| s | the last `configure` ends | the batch |
|---|--:|--:|
| as it is | 5.1, 5.4, 5.4 | 9.37, 9.62, 9.58 |
| a computation that is not fresh is humble, as it is beside the day | 3.9, 4.2, 4.1 | 9.15, 9.96, 9.56 |
| four turns fewer, but for fresh computations | 5.3, 5.8 | 9.55, 9.65 |

So the second guess was right, and the first wrong. **A `configure` that ends a quarter sooner gains the batch nothing,** and humble compilers would lose to any other program on the host. Neither was kept.
In the last batch at most 3 cores were idle from 0.5 to 7 s, and 21 or more from 8 s on. The compilers ran for 219 s, or 6.8 s of all cores, and the last of them ended at about 8.5 s. The rest is `ar`, `ranlib`, `ld` and the tests.
8 times qemu-user is about 7 s there. It would take no tail and no overhead at all, or faster generated code, where an optimising tier was sized at a tenth.

## Pipelines, with pipes of Linux's size
One run each. Every output equalled qemu-user's.

| s | qemu-user | now | times its speed | `--without stages` | times its speed with wide pipes, on another machine |
|---|--:|--:|--:|--:|--:|
| `32 4096 20 8` | 0.14 | 1.66 | 0.08 | 1.65 | 0.12 |
| `32 4096 200 8` | 0.64 | 2.39 | 0.27 | 2.25 | 0.38 |
| `12 4096 20 32` | 0.35 | 3.11 | 0.11 | 3.09 | 0.15 |
| `12 4096 200 16` | 1.18 | 2.90 | 0.41 | 2.67 | 0.69 |
| `4 4096 100 32` | 0.89 | 2.72 | 0.33 | 2.83 | 0.68 |

So the right answer costs a quarter to a half of a pipeline's speed. A pipe of 64 KiB must hear from its reader before it takes more, so its roofline is 64 KiB for each round trip: about 280 MB/s at an idle chip's 230 µs. These reach 3 to 12.

**`stages` gains these shapes nothing.** On 3 crowded cores `12 4096 1 16` took 1.75 s with it and 2.64 without, and `3 65536 0 128` 0.67 and 0.82 for 0.29 and 1.37. That is too little to judge by, so it stays. It is the next thing to time, and perhaps to delete.
