# A build's path: scripts that stay, and what a compiler leaves behind

## The problem
A batch of `build` is bound by its CPU and by zlib's serial `configure`. We logged every call that waited, on 256 kernels and 32 virtual EPYC cores, at 146cbe8f.
[The probe](experiments/a-builds-path) has the logging. One run each:

| seconds | alone | beside the day |
|---|--:|--:|
| the batch | 9.9 | 27.9 |
| `configure` ends, first to last of four | 5.5 to 6.0 | 14.9 to 19.2 |
| of which its programs run | 1.7 to 2.0 | 2.3 to 3.3 |
| its 120 opens of its log, and their closes | 0.8 | 4.0 |
| kernels on which one `configure` ran | 1 to 22 | 5 to 22 |
| kernels that ran a compiler | 77 | 138 |

Natively, with a cross compiler, `configure` takes 0.6 s, and on a quiet chip 1.2 to 1.5. So on a full chip it mostly waits, and a round trip there takes 10 to 20 ms.

## Scripts that were parted from their logs
A file stays on the kernel that made it. A script on another pays for the open, the write and the close, and the file's home then goes to the gateway too. Four things parted them.

| cause | now |
|---|---|
| A young shell is as small as the day's processes, so a forced move took it just after it had made its log | One that has made a file and never sleeps is not light. Nor is any thread without rest moved while sleepers are to be had. The balancer leaves it unless more than four wait |
| Ten builds that start together all wait for the folder, so each `exec` found the gateway idle. Three of four scripts stayed, and then sent every child away | A new program leaves a kernel on which three of its siblings or uncles live |
| A script had the trial of its interpreter, whose last run was a brief `sh -c`, and made its log meanwhile | A script has no trial |
| Its kernel seemed idle in a `close`, a `write` or a wait for the server, and was given a compiler | Those count as errands, for 200 ms and not 50 |

The first two have the switch `settled-scripts`. On 32 kernels and 4 crowded cores, beside an eighth of the day, `configure` ended after 7.4 s before and 4.3 to 4.8 after, in one batch and two.
None of its writes then crossed kernels, where 85 had. **A wrong guess:** that to spare threads without rest was enough. In the first moments of the day a kernel has seen no sleeper yet.

Beside the day a kernel's load is mostly threads that pass by, so a search could not tell which had a compiler, and passed over the one that had just been vacated. Now only a kernel that is free says that it is warm, and that outranks its load.
A wait for a fresh time had also counted as a sleep, so that each `cc1` passed for one of those threads for its first 100 ms.

## What one compiler leaves to the next
Windows, frames and faults were 7% of a build and 12% of a `configure`. A program with 16 MiB of text now gets 32 pages at each fault until it has 16 MiB, and leaves up to 24 blocks and its jump cache to the next (`large-programs`).
A block is taken again for the same addresses, so the host backs the very pages that are wanted. Spare blocks had been kept before, but came back at other addresses.

| side by side on 4 crowded cores, twice | before | after |
|---|--:|--:|
| Lua with `-j4`, s of CPU | 21.7, 21.6 | 20.8, 20.3 |
| zlib's `configure`, three times | 1.46, 1.46, 1.44 | 1.44, 1.45, 1.38 |
| calls on the window: an empty compile; `lapi.c` | 374; 700 | 205; 405 |
| their time, ms | 4.0; 12.4 | 2.3; 6.1 |

A short job gains little, since it is the first on its kernel.

`lapi.c` also left generated code 16,000 times for entries that had displaced each other, which was 0.6% of the CPU. The jump cache now has a second way, which only a miss looks at.
A table four times as large would have cost every small process its pages. The gain is below what we can time.

## The first build
A host with no translations now begins with the profiles that the chip's image carries, where only `image warm` had read them. Twelve files of `googletest` took 43.6 s of CPU for 48.7, side by side, once. That has the changes above too. The second builds took 40.3 and 39.1.

On `corvid`, Lua as placed took its modelled time with `-j8` (3.56 s) and with `-j64` (2.88 s), one run each. Little cores ran none and 10% of the instructions. Nothing was changed for that.

## At full size
We ran the quick workday for 36 s on 256 kernels and 32 cores, with the probe, at 0b667dae and at the same with these changes reverted, in turn. A run has one or two batches.
The machine grew faster from run to run, by more than any effect of ours. Each cell is without, then with.

| | first pair | second | third |
|---|--:|--:|--:|
| jobs an hour | 43,001; 59,902 | 66,228; 61,293 | 76,810; 78,209 |
| s that virtual CPUs waited for their host | 22.3; 2.3 | 1.9; 3.5 | 0.5; 0.4 |
| the last `configure` ends, s | 15.1; 8.9 | 9.5; 9.5 | 7.6; 5.8 |
| worst p99, ms | 770; 227 | 188; 271 | 198; 202 |
| memory, GiB | 19.2; 18.9 | 19.2; 17.6 | 20.8; 20.9 |
| kernels that ran a compiler | 156; 149 | 164; 153 | 119; 129 |

**This shows no gain in jobs an hour.** The medians are 66,228 and 61,293, and the ranges overlap. Only the third pair had a steady machine: there `configure` ended a fifth sooner, and jobs rose 2%.
The batch now has no idle core until its last 2 s, so its CPU bounds it. Some scripts still open their logs from another kernel.
**To prefer a warm kernel did not keep compilers on fewer kernels,** and we have not found why.

## What was tried, or only sized
| | result |
|---|---|
| Retain a log's descriptor, as for files that are read | Built, and it never applied: each flush ends a retention, and the server retains nothing that it has open. [Kept files](reopening-a-log.md) do it |
| Grant no class of names that keeps changing, such as `.o` | Not built. A create recalls it from about four kernels, but each would then look names up singly: 4 messages of a compile's 85 |
| Send a new process to a vacated kernel with no search | Not built: 2 messages of 85, and it would wait for a kernel that has just died |
| Do not spread `/tmp` until it is hot | Not built: 4 of 85 |
| Skip an instance's first check of a file that another has just checked | Not built. The first compile on a kernel takes 57 ms more than the second, and the checks are 35 of that. It is 1.5% of a new chip's first batch, and nothing later |
| Slices of 0.7 or 3 ms for a compiler, and no exit for samples that nobody wants | Four chips side by side, four times: Go's share fell from 14.5% of generated code to between 13.1 and 14.2, and generated code stayed within its scatter of 5%. A first pair had shown 4%, but those ran two copies of the translation |
| Keep a window's mappings, and only change their protection | Not built: at most half of the 1.5% that is left |

## What stands in the way
| % of the CPU of Lua's build, on 32 kernels | before, with zlib | after |
|---|--:|--:|
| generated code | 65.1 | 73.8 |
| logs, sockets and loops; Go's runtime | 10.1; 3.8 | 6.8; 4.1 |
| windows; frames; faults | 3.5; 2.3; 1.4 | 2.2; 1.2; 0.9 |
| system calls; the rest of the kernel | 3.0; 1.9 | 2.2; 1.4 |
| entering generated code, and the interpreter; checkpoints | 2.4; 1.6 | 2.3; 1.3 |

The columns are of different work, and zlib's has more of every overhead. **The aim of 20% was missed.** The largest row is about 85 messages for each compile, of 20 kinds, and no kind is a sixth of them.

**Generated code has no hot spot.** Half of `cc1`'s samples are in 150 KB of lines, and four fifths in 800, which is the processor's second cache. These machines have no counters.
Weighted by samples, tests of bases are 9% of its bytes, registers that live in memory 13%, far branches 14%, constants 6% and counting 5%. Needless sign extensions and copies are 1 or 2% each.
A constant that a branch compares with could wait in the branch's exit, but every load that may fault needs it too. [A tenth of the code is worth 2 or 3%](translator-third-look.md#why-better-code-gains-so-little), so none of that was built.

The batch's tail is about 150 round trips in a row: `ar` and `ld` fetch each object from the kernel that made it, and `make test` asks each of those for its times.
