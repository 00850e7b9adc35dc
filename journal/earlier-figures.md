# Figures of earlier commits

These were once in [performance.md](../docs/performance.md). They are kept because they show what the work on `day` gained, and how far machines and
sittings differ. Nothing here is a claim about the final code. Several figures in a cell are separate runs, in order.

## At 36dd0696, with live folders and the old commit
256 kernels with `power` on 32 EPYC cores, three runs in turn. qemu-user 7.2 made 20,200 jobs an hour.

| | 0.1.0 | 0.2.0, at 36dd0696 |
|---|---|---|
| `build`, thousand jobs an hour | 87, 101, 98 | 81, 91, 92 |
| against qemu-user | 4.3, 5.0, 4.8 | 4.0, 4.5, 4.5 |
| host CPU, s | 248, 231, 236 | 259, 234, 236 |
| `workday` for 45 s, builds that ended in time | none | **none** |
| part of the day that was made, % | 72, 84, 85 | 75, 79, 79 |
| how far the day was behind at the end, p99, s | 36, 31, 31 | 34, 33, 34 |
| host memory, GiB | 18.5, 18.5, 18.9 | 18.5, 19.4, 18.9 |

## At 603ee59
Two virtual machines of 32 processors, with durability `crash`. The EPYC ran nothing else. The Xeon, which is the machine of the final figures, grew faster during its
sitting: qemu-user's `build` fell from 44 to 31 s. † ran beside other jobs that used few cores. Misses are in bold. `git show d572bc7:docs/performance.md` has the rest.

| | bar | EPYC | the baseline, on the EPYC | Xeon |
|---|---|---|---|---|
| `build`, qemu-user, s | | 54.5, 54.7, 53.3 | 62.2 | 44.2, 31.3 |
| `build`, warm, s | | 8.62, 8.50, 8.79 | 16.1, 16.4, 15.9 | 6.46, 4.84 |
| `build` against qemu-user: warm; cold | 2; 1.5 | 6.3, 6.4, 6.1; 5.1, 5.2, 5.1 | | 6.8, 6.5; 4.8, 5.0 |
| `day` §, thousands of changes a second | 2,000 | **1,398, 1,416, 1,427** | 490, 549, 584 | **1,931, 1,975, 1,979** |
| `day`, cross-kernel, % | 10 | **8.5, 8.7, 8.8** | 6.3, 6.2, 6.0 | 10.5, 10.6, 10.6 |
| `day`, migrations a second | 5,000 | **4,639, 4,659, 4,668** | 1,647, 1,832, 1,897 | 5,292, 5,419, 5,427 |
| `day`, p99 of the worst kind, s | 0.025 | **7.36, 7.36, 7.06** | 15.0, 14.0, 13.5 | **4.5, 1.57, 0.242** |
| `day`, flat out, thousands a second | | 1,143, 1,167, 1,208 | 330, 246, 364 | 2,069, 2,190, 2,621 |
| `day` at 1,000,000 a second, p99 of the worst kind, ms | 25 | | | **37.7** |
| `workday`, jobs an hour | | | | 34,700, 47,500 |
| `workday` at 1,000,000 a second; at 500,000: jobs an hour | | | | 70,300, 76,300; 99,300, 139,500 |
| `workday`, thousands of changes a second; worst p99, s | 2,000; 0.025 | | | **1,692, 1,765; 56.2, 45.2** |
| `spawn`, a second | | 2,882, 2,840, 2,747 | 579, 512, 564 | |
| `migrate`, a second | 5,000 | 7,225, 6,750, 7,461 | 3,243, 3,254, 3,372 | |
| `migrate`, p99, ms | 10 | **15.9, 17.0, 15.6** | 31.2, 31.4, 30.1 | |
| `migrate`, a lone one, median, ms | 1 | **1.26, 1.17, 1.23** | 2.18, 2.67, 2.42 | |
| `unmap`, the mix, thousands a second | 100 | 110, 107, 113 | | |
| `hotpage`, turns a second | 1,000 | 1,831, 1,868, 4,458 | 577, 569, 870 | |
| `threads`, xz -T16, times faster on 64 kernels | 8 | **4.2, 3.4, 3.3** | | 13.7, 14.1, 14.0 † |
| `threads`, Go's compiler, times slower | 1.3 | **1.86**, 0.89, 1.09 | | **1.45**, 1.14, 1.16 † |
| 256 busy processes spread, s | 2 | | | **3.50**, 1.25, **2.33** |

§ 2,000,000 a second were offered, for 10 s on the EPYC and 60 s on the Xeon. The baseline's `day` has 16 processes that span kernels, not 28.

The whole `build` on one kernel was stopped twice, after 291 s and after about 390 s, the second time half done. With 80 compilers, one kernel was
several times slower for each instruction than at scale 0.3.

On two cores of another EPYC, 1,000 kernels with durability `power` started in 7.25 s, built Lua in 12.8 s, took at most 4.6 GiB and idled on 2.5% of a core.

## At b9aa312
Unless said, these are from virtual machines with 32 AMD EPYC processors that ran nothing else, with durability `crash`. qemu-user's `build` took from 43.7 to 64.9 s
on them. **Now** is b9aa312, and 65509c9 is four small changes later. **Before** is c644d46, when the work on `day`
began. **The baseline** is 7aa08df.

### Misses
| what | bar | measured now |
|---|---|---|
| `day`, changes a second when 2,000,000 are offered for 60 s | 2,000,000 | 1,610,000, 1,617,000, 1,658,000 |
| `day`, the part of those that was cross-kernel | 10% | 7.3, 7.5, 8.1%: the wide processes fall behind most, so the rate above is of an easier mix |
| `day`, p99 wait of the worst kind of call | 25 ms | 44.7, 43.2, 39.2 s. The bar was met at 200,000 a second, and not at 1,000,000 |
| `unmap`, the mix, a second | 100,000 | 103,000, 92,900, 103,300. At 65509c9, on a busier host, 88,200, 89,200, 81,200. At 6b21d81, 72,400 from cold and 97,400 |
| `migrate`, p99 | 10 ms | 16.6, 16.2, 16.3 ms |
| `migrate`, a lone one, median | 1 ms | 1.73, 1.56, 1.60 ms |
| `threads`, xz -T16 on 64 kernels against one | 8 times faster | 6.5; at 65509c9, 5.7 and 6.4. See [below](#threads) |
| `day` with durability `power`, 2,000,000 offered for 10 s | a figure | none: it was stopped at 90 s. Offered for 3 s on another host, 122,000 a second. See [below](#with-durability-power) |

### Bars that were met
| what | bar | measured now |
|---|---|---|
| `build` against qemu-user, warm | 2 times; the aim is 4 | 6.68, 6.47, 6.28; at 65509c9, 6.73 (9.57 s against 64.4) |
| `build` against qemu-user, cold | 1.5 times | 5.50, 5.09, 4.75; at 65509c9, 5.12 |
| `ninja` against qemu-user § | 2 times | 2.66, 3.21 (10.8 and 8.95 s against 28.7) |
| `configure` against qemu-user § † | 2 times | 9.27, 8.26 (17.6 and 19.7 s against 163) |
| `single` against qemu-user §: xz | 0.7 times | 1.45, 1.39 (8.74 and 9.12 s against 12.7) |
| `single` §: Lua | 0.7 times | 4.12, 4.92 (2.14 and 1.79 s against 8.80) |
| `single` §: floating point | 0.7 times | 4.50, 4.11 (0.84 and 0.91 s against 3.76) |
| `build` at scale 0.3, host CPU on 256 kernels against one § | at most 1.3 times | 1.13 (91.8 s against 81.2 †); 103 s from cold |
| A kill in `build` on 256 kernels: stall, cost | 5 s, 15% | 0.92 s, 0.8% of 7.54 s |
| The same on 32 kernels § | 2 s, 15% | 0.44 s, 4.9% of 10.5 s |
| A kill in `day`, at 1,000,000 a second only: stall; whole again after the restart | 5 s; 30 s | 0.66 s; 0.24 s |
| `run -- true` on 256 kernels, five runs § | 2 s | 0.29 to 0.34 s |
| The same on 8 § | 0.3 s | 0.053 to 0.061 s |
| With an unchanged folder of 100,000 files § | 2 s | 0.71, 0.70, 0.67 s; 8.36 when new |
| `go run ./cmd/rookery demo` on 2 cores, with only the modules downloaded § † | 300 s | 95 s |
| `day`, making 40,000 processes | 5 s | 1.27, 1.21, 1.19 s |
| `day`, migrations a second, with 2,000,000 changes offered | 5,000 | 5,282, 5,266, 5,229 |
| `day`, host memory at that load | 48 GiB | 22.1, 22.4, 22.7 GiB |
| `day`, take-overs at that load, with no fault | 0 | 0, 0, 0. There was one in a run at ec15fc1 |
| `unmap`, private, a second | 1,000,000 | 3,360,000, 3,023,000, 3,139,000; at 65509c9, 2,471,000, 2,828,000, 2,633,000 |
| `unmap`, median wait when 64 touched it against 4 | at most 6 times | 4.9, 5.2, 4.8; at 65509c9, 3.9, 4.8, 4.6 |
| `revoke`, median wait, wide | twice that all-64 unmap's: 10.8, 12.0, 11.2 ms | 3.75, 3.37, 2.89 ms, of 10 revokes each |
| `revoke`, deep | the same | 2.99, 4.20, 3.98 ms, of 4 each |
| `revoke`, uses after return | 0 | 0 in every run |
| `migrate`, a second | 5,000 | 6,947, 6,966, 7,093. A slower sitting gave 4,520, 5,118 and 4,917 at c0458c8 |
| `hotpage`, pinned: transfers a second | at most 200 | 90, 115, 69 |
| `hotpage`, pinned: adds, against one kernel's | half | 0.89, 0.82, 0.70 |
| `hotpage`, pinned: the slowest thread's part of an equal share | half | 0.64, 0.71, 0.69 |
| `hotpage`, turns a second | 1,000 | 1,883, 1,825, 1,772 |
| `threads`, Go's compiler on 64 kernels against one | at most 1.3 times slower | only at 65509c9: 1.04, 1.26. At b9aa312 it missed, with **1.84** |

§ In a second sitting, at 92f2dda, whose code is the same. † Ran beside two other jobs that used few cores. Three more bars were
[last timed earlier](#earlier-figures-that-were-not-repeated).

For `ninja`, `configure` and `single`, qemu-user ran once. The first figure is with no translations on disk, and the second is the same job
again. A stall is that of a guest on the victim's kernel: other processes were not watched. `revoke` ran at scale 0.2, on all 64 kernels.

### The baseline, before, now and qemu-user
One sitting of three rounds. In each, every workload ran on the newer commit and then on the older.

| `build` | wall time, s | host CPU, s | jobs an hour |
|---|---|---|---|
| qemu-user | 57.2, 50.2, 52.8 | 1,714, 1,529, 1,595 | 21,032, 23,946, 22,785 |
| baseline, new chip | 16.4, 15.5, 15.4 | 382, 368, 389 | 73,268, 77,434, 78,240 |
| before, new chip | 9.32, 10.1, 9.66 | 235, 256, 241 | 129,065, 118,855, 124,521 |
| now, new chip | 8.04, 8.60, 8.22 | 217, 221, 220 | 149,506, 139,893, 146,325 |
| now, cold | 10.4, 9.87, 11.1 | 270, 257, 293 | 115,634, 121,801, 108,232 |
| now, warm | 8.56, 7.76, 8.40 | 218, 208, 217 | 140,510, 154,934, 143,100 |

"New chip" is `build --quick`, with translations on disk. The runs that made those took 16.6, 10.8 and 10.1 s, for the baseline, before and now.

| | before | now |
|---|---|---|
| `day` ‡, changes a second when 2,000,000 are offered | 807,000, 681,000, 782,000 | 1,610,000, 1,617,000, 1,658,000 |
| `day`, migrations a second | 2,240, 1,976, 2,167 | 5,282, 5,266, 5,229 |
| `day`, flat out, changes a second | 571,000, 472,000, 545,000 | 1,058,000, 1,047,000, 1,130,000 |
| `spawn`, a second | 2,294, 2,217, 2,335 | 2,682, 2,645, 2,886 |
| `migrate`, a second | 4,130, 4,076, 4,102 | 6,947, 6,966, 7,093 |
| `migrate`, p99, ms | 27.0, 26.5, 26.3 | 16.6, 16.2, 16.3 |
| `migrate`, a lone one, median, ms | 2.49, 2.74, 2.69 | 1.73, 1.56, 1.60 |
| `migrate`, a lone one, p99, ms | 30.9, 32.0, 29.4 | 4.06, 3.41, 3.50 |
| `hotpage`, pinned, millions of adds a second | 623, 619, 603 | 655, 606, 518 |
| `hotpage`, pinned, transfers a second | 89, 82, 82 | 90, 115, 69 |
| `hotpage`, pinned, the slowest thread's part | 0.74, 0.75, 0.77 | 0.64, 0.71, 0.69: worse |
| `hotpage`, unpinned, millions of adds a second | 660, 663, 684 | 598, 658, 589: worse |
| `hotpage`, unpinned, the slowest thread's part | 0.77, 0.91, 0.55 | 0.69, 0.71, 0.64 |
| `hotpage`, turns a second | 1,528, 1,660, 1,584 | 1,883, 1,825, 1,772 |
| `unmap`, private, millions a second | 2.80, 2.46, 2.77 | 3.36, 3.02, 3.14 |
| `unmap`, touched by 4, a second | 4,501, 4,312, 4,543 | 28,889, 27,393, 25,697 |
| `unmap`, touched by 4, median, ms | 1.83, 1.86, 1.85 | 1.10, 1.16, 1.17 |
| `unmap`, touched by all, a second | 281, 271, 286 | 2,733, 2,636, 2,772 |
| `unmap`, touched by all, median, ms | 7.81, 8.27, 7.88 | 5.41, 6.00, 5.61 |
| `unmap`, the mix, a second | 16,968, 14,951, 16,537 | 102,992, 92,852, 103,305 |
| `revoke`, wide, median, ms | 6.76, 8.07, 6.95 | 3.75, 3.37, 2.89 |
| `revoke`, deep, median, ms | 7.65, 7.88, 8.36 | 2.99, 4.20, 3.98 |

‡ Not quite alike. Before, it was offered for 10 s and had 16 wide processes; now for 60 s, with 28. Flat out, 11.5% and 10.7% were cross-kernel.

### The day, at several rates
Now, for 60 s each. The Xeon is another virtual machine of 32 processors (Emerald Rapids). In its first run a test ran beside it for some seconds,
and there was a stall of 11 s whose cause is not known.

| offered, a second | 200,000 | 1,000,000 | 2,000,000 | 2,000,000, on a Xeon |
|---|---|---|---|---|
| changes a second | 198,700 | 975,300 | 1,610,000, 1,617,000, 1,658,000 | 1,692,000, 1,876,000 |
| the part of the offer that was made | all | all | 84, 85, 88% | 88, 97% |
| cross-kernel | 11.0% | 10.6% | 7.3, 7.5, 8.1% | 8.2, 10.1% |
| migrations a second | 4,368 | 5,338 | 5,282, 5,266, 5,229 | 5,292, 5,291 |
| p99 of the best kind of call | 7.1 ms | 28 ms | 7.1, 1.3, 0.27 s | 6.9 s, 29 ms |
| p99 of the worst kind | 17.4 ms | 3.8 s | 44.7, 43.2, 39.2 s | 38.9, 17.0 s |
| host CPU, s | 1,143 | 1,889 | 1,957, 1,948, 1,963 | 1,492, 1,915 |
| host memory, GiB | 15.2 | 20.5 | 22.1, 22.4, 22.7 | 21.9, 22.1 |
| flat out afterwards, changes a second | 1,011,000 | 1,043,000 | 1,058,000, 1,047,000, 1,130,000 | 1,984,000, 2,101,000 |

No run had a take-over, and none met the bars for waits and for migrations together. Flat out, migrations fall to between 2,400 and 3,000 a second, but for the short run after 200,000.

### Under a fault
Now, one run, on 256 kernels. `day` was offered 1,000,000 changes a second for 20 s, and made them all. Each fault lasted five seconds.

| | `build`: stall, s | whole again after, s | throughput lost | `day`: stall, s | whole again after, s | throughput lost |
|---|---|---|---|---|---|---|
| kill | 0.92 | 0.26 | 0.8% | 0.66 | 0.24 | 2.7% |
| pause | 2.36 | 0.11 | 11.2% | 1.99 | 0.12 | 5.3% |
| cut | 2.56 | 0.12 | 4.2% | 2.55 | 0.22 | 4.8% |

### With durability `power`
One run each, at 92f2dda, with every kernel's log on one virtual disk.

| | |
|---|---|
| `build --quick` | 15.5 s, 288 s of host CPU, 77,600 jobs an hour |
| `day`, 2,000,000 offered for 10 s | not finished in 90 s |
| `day`, 50,000 offered for 10 s, just after that run was killed | 27,800 a second, 809 migrations a second, p99 from 5.5 to 15.7 s; 17,900 flat out; 9.75 s to make the processes |
| `unmap` at scale 0.1, a second | private 397,000; touched by 4, 2,092 (median 19.7 ms); by all, 216 (38 ms); the mix 13,000 |
| `revoke` at scale 0.05, median | wide 26.9 ms, deep 17.3 ms |
| `migrate` at scale 0.3 | 955 a second, p99 105 ms; a lone one 3.96 ms |

At 65509c9, on 25 cores of the Xeon with other work on the rest, `day` was offered 2,000,000 a second for 3 s. It made 56% of them in 27.7 s, which is 122,000 a second, with
1,864 migrations a second, a p99 of 21 to 25 s, 9.1 GiB and no take-over. Flat out it made 57,400 a second, and the processes took 5.9 s. The disk allowed about 8,000 commits a second.

### Threads
A row is one run. 65509c9 leaves a gathered process together for longer, the more memory it has. [The journal](hot-pages.md) has what was tried, and what is left.

| commit | xz -T16 on one kernel, on 64, in s | times faster | Go's compiler on one, on 64, in s | times slower |
|---|---|---|---|---|
| 6b21d81 | 44.1, 7.75 | 5.7 | 21.9, 34.1 | 1.56 |
| now | 46.3, 7.16 | 6.5 | 23.1, 42.6 | 1.84 |
| 65509c9 | 46.8, 8.22 | 5.7 | 23.9, 24.9 | 1.04 |
| 65509c9 | 47.6, 7.44 | 6.4 | 30.2, 38.0 | 1.26 |

### A million files, and one directory
At 788b6be, once each, with the programs of `experiments/hot-directories`.

| 256 kernels, each with one writer | calls a second, all in one directory | each in a directory of its own, on the next kernel |
|---|---|---|
| create 400 files each | 88,900 | 120,900 |
| create, rename and remove 400 each | 225,800 | 310,100 |
| create and write 4,000 each: 1,024,000 files | 101,100 files a second | |

So sharing one directory costs about a quarter. The million were listed in 0.83 s, and the chip took 11.7 GiB.

One process on a chip of four made a million empty files in 10.0 s and read them in 7.7 s, in 1.4 GiB. Its kernel never stood still for more
than 0.14 s; before checkpoints of files were incremental that was over 4 s. Files with content are pages like any other: 400,000 made at once on one kernel
stalled it for 2.8 s at their first checkpoint, on a crowded host ([the journal](records-at-rest.md)).

Again at 92f2dda, on a busier host, the table's rows were 80,500 and 87,600, 194,700 and 276,700, and 76,300; and the longest stall was 0.15 s.

### Earlier figures that were not repeated
| what | bar | measured | commit |
|---|---|---|---|
| `spawn` against qemu-user, beside other jobs | 5 times | 55 (2,045 a second against 37.1) | bade7f9 |
| Ten unpinned writers come together | 1 s | 0.77, 0.81, 0.71 s; at bade7f9 0.97, **1.02**, 0.89 | 9494d05 |
| 256 busy processes spread | 2 s | 0.96, 0.84, 0.83 s (the last reported again at 1.83 s, after one more move); at bade7f9 1.07, 1.61, 1.01 | 9494d05 |
| `spawn`, a second | | 606, 600, 687 | baseline |
| `migrate`, a second; p99 | | 3,284, 3,232, 3,362; 32.0, 31.8, 30.1 ms | baseline |
| `hotpage`, turns a second; the slowest pinned thread's part | | 602, 583, 598; 0 each time | baseline |
| `day` for 10 s, a second; flat out | | 362,000, 514,000, 417,000; 294,000, 293,000, 286,000 | baseline |
| `unmap`, one round of the mix, a second | | 1,495, stopped at 45 s, 1,594 | baseline |
| `revoke`, one wide and one deep: their waits; the deep round | | 0.05 to 0.12 ms; 30.3, 17.8 s. Five wide ones were stopped at 45 s | baseline |

The second and third are `guest/tests/balance.c` on 64 kernels, by the guest's clock. For the baseline's `day`, its harness was changed to compile the program
on a chip of one kernel, as it does now. The holders in its `revoke` map nothing, so those waits cannot be compared with today's.

## At 54df3ffc
**On quiet Xeon cores,** at 59c03166. qemu-user made 20,500 jobs an hour, in one run.

| | 0.2.0 | aim |
|---|---|---|
| **`workday` for 60 s,** thousand jobs an hour, with all of the day made | **88, 87, 100** | |
| against qemu-user | **4.3, 4.2, 4.9** | 4, and then 6 |
| p99 of the worst kind of call, ms | 146, 146, 138 | 100 |
| host memory, GiB | 22.7, 22.9, 22.6 | 21 |
| **`build`,** thousand jobs an hour; against qemu-user | 143; 7.0 | 8 |

**On EPYC cores that other tenants shared,** with the versions in turn. qemu-user made 18,400 and 20,400, and the multiples are of the faster.

| | 0.1.0 | 0.2.0, at f16a1676 | aim |
|---|---|---|---|
| time that the cores waited for the host's, s in a run of about 200 | 570, 77, 44 | 89, 474, 152 | |
| **`workday` for 60 s,** thousand jobs an hour | no build ends | **30, none, 43** | |
| against qemu-user | | **1.4, none, 2.1** | 4, and then 6 |
| part of the day that was made, % | 76, 79, 83 | 100, 99.8, 100 | 100 |
| p99 of the worst kind of call, ms | 41,100, 38,900, 34,100 | 582, 15,700, 226 | 100 |
| host memory, GiB | 18.8, 19.5, 20.3 | 19.5, 19.1, 20.8 | no more |
| **`build`,** thousand jobs an hour | 101, 110, 102 | 115, 82, 108 | |
| host CPU, s | 233, 227, 224 | 248, 300, 260 | |
| **`day` for 20 s,** µs of CPU a change | 13.7, 13.6, 13.5 | 8.7, 8.9, 8.9 | 5 |
| p99 of the worst kind of call, ms | 8,860, 8,140, 8,460 | 425, 670, 612 | 50 |
| flat out, million changes a second | 0.91, 0.91, 0.98 | 2.43, 2.35, 2.26 | |

A round trip between two kernels of an idle chip takes about 230 µs: `go test ./internal/replication/instance -run - -bench Hop`, with 16 kernels on 8 cores of a shared Xeon.

These are single runs. Those with no link were on the shared EPYC cores.

| | measured | aim |
|---|---|---|
| `bursty` for 20 s: calls within 50 ms; changes a second flat out | 54%; 220,000 | 99%; 2 million |
| longest stall in `workday` after a kill, when the day was 3 s behind already | 6.9 s | 2 |
| [builds on 16 hosts of 8 cores against 4](hop-between-hosts.md#for-real-hosts) | 2.2 times | 3.7 |
| `workday` on those 16 | no build ends, and 94% of the day is made | 70% of the builds |
| tiny static tests through `rookery-riscv64`, against qemu-user's rate: one program; each a new one | 0.33 to 0.45; 0.19 to 0.25 | 0.5 |
| [`tar x` and `rm -r` in a folder](round-trips-to-folders.md), against 0.1.0's time | 5 to 6 | 1 |
| [a large random file, read from another kernel](volumes.md) | 80 MiB/s | 400 |
| [scalar floating point](floating-point.md), against native time | 1.1 to 3.9 | 3 |

Threaded linkers are mostly slower than under qemu-user. They and the other workloads have not been timed at full size on this version: [the journal](d59d5dab/performance.md) has their last figures.

On the day of a431c84b that Xeon was half as fast again, by qemu-user. 54df3ffc then made 105,000 jobs an hour in `workday` and 208,000 in `build`, in one run each, between runs of a431c84b.
So the work in between gained about 30% beside the day, and nothing that shows on an empty chip.

## 0.3.0 beside 0.2.0
On EPYC cores, with the versions in turn: `rookery bench build --quick`, and `rookery bench workday --quick --duration 60s --seed 77`. qemu-user made 21,000 and 20,400 jobs an hour of `build`, and 24,900 and 26,600 of `workday`.
The multiples are of the faster. Other tenants took under 2 core-seconds from each run.

| | 0.2.0, at 0b1bbdee | 0.3.0, at 4fd68705 |
|---|---|---|
| **`workday` for 60 s,** thousand jobs an hour, with all of the day made | 70, 72, 70 | **64, 57, 60** |
| against qemu-user | 2.6, 2.7, 2.6 | **2.4, 2.1, 2.3** |
| p99 of the worst kind of call, ms | 399, 203, 286 | 219, 254, 233 |
| host memory, GiB | 20.1, 19.8, 19.9 | 21.1, 20.1, 20.0 |
| **`build`,** thousand jobs an hour | 138, 139, 141 | **114, 103, 109** |
| against qemu-user | 6.6, 6.6, 6.7 | **5.4, 4.9, 5.2** |
| with no translations on disk, thousand jobs an hour | 117 | 79 |

One run of `rookery bench survive` on 0.3.0 struck 60 instances, and all of its 20 builds were right.

The fixes were not timed one by one. Those that add round trips are [each `open` in a folder](when-a-cached-name-is-valid.md), and [each call on a file that `rookery riscv64` inherits](one-file-two-roads.md).

## 0.4.0 before its work for speed
**0.4.0 beside 0.3.0,** on EPYC cores, with the versions in turn: `rookery bench build --quick`, and `rookery bench workday --quick --duration 60s --seed 9157`. qemu-user made 17,700, 20,100 and 18,600 jobs an hour of `build`.
The multiples are of the fastest. The cores waited for other tenants for 7.9 and 4.0 core-seconds in the first pair of runs, and under 1.4 in each of the others.

| | 0.3.0, at 6d5399bb | 0.4.0, at 6678934a |
|---|---|---|
| **`workday` for 60 s,** thousand jobs an hour, with all of the day made | 37, 57, 57 | **46, 57, 57** |
| against qemu-user | 1.8, 2.8, 2.8 | **2.3, 2.8, 2.8** |
| p99 of the worst kind of call, ms | 831, 308, 173 | 252, 220, 215 |
| longest wait, s | 1.9, 1.2, 0.7 | 1.5, 2.3, 0.8 |
| host memory, GiB | 18.5, 19.6, 20.6 | 20.5, 20.3, 20.6 |
| **`build`,** thousand jobs an hour | 99, 102, 111 | **91, 112, 104** |
| against qemu-user | 4.9, 5.1, 5.5 | **4.5, 5.6, 5.2** |

Each rate of `workday` rests on the one or two builds that ended within the minute. One run of `rookery bench survive` on 0.4.0 struck 60 instances, and all of its 20 builds were right.

## 0.4.0 at b39e1980
**0.4.0 beside 0.3.0,** on EPYC cores, with the versions in turn: `rookery bench build --quick`, and `rookery bench workday --quick --duration 60s --seed 48311`.
qemu-user made 17,700 and 20,500 jobs an hour, both in the first run, and the multiples are of the faster. In quiet runs on such a machine it has made 18,600 to 20,100.

| | 0.3.0, at 6d5399bb | 0.4.0, at b39e1980 | aim |
|---|---|---|---|
| core-seconds that the cores waited for other tenants | 90, 1.2, 10 | 1.4, 13, 7.2 | |
| **`workday` for 60 s,** thousand jobs an hour, with all of the day made | 46, 57, 38 | **54, 37, 55** | |
| against qemu-user | 2.2, 2.8, 1.9 | **2.6, 1.8, 2.7** | 6 |
| p99 of the worst kind of call, ms | 947, 178, 558 | 365, 554, 425 | 50 |
| longest wait, s | 2.1, 0.9, 1.5 | 1.1, 1.9, 1.5 | |
| host memory, GiB | 20.1, 20.2, 19.4 | 19.7, 17.9, 19.3 | |
| **`build`,** thousand jobs an hour | 88, 110, 92 | **124, 110, 109** | |
| against qemu-user | 4.3, 5.4, 4.5 | **6.0, 5.3, 5.3** | 8 |

The two cannot be told apart by these runs, and each rate of `workday` rests on the one or two builds that ended within the minute. One run of `rookery bench survive` on 0.4.0 struck 60 instances, and all of its 22 builds were right.
A change of `day` alone [costs about 9 µs](halving-a-change.md) there. With half of the host's time stolen, [the day collapses](the-cliff.md).

## 0.2.0
**On quiet Xeon cores,** at a431c84b. qemu-user made 30,200 and 31,800 jobs an hour, and the multiples are of the faster.

| | 0.2.0 | aim |
|---|---|---|
| **`workday` for 60 s,** thousand jobs an hour, with all of the day made | **134, 132, 148** | |
| against qemu-user | **4.2, 4.2, 4.7** | 4, and then 6 |
| p99 of the worst kind of call, ms | 156, 148, 137 | 100 |
| host memory, GiB | 23.1, 22.2, 21.6 | 21 |
| longest stall after a kill; a pause; a cut, s | 0.53; 1.88; 1.72 | 2 |
| **`build`,** thousand jobs an hour | 175, 202, 202, 219 | |
| against qemu-user | 5.5, 6.4, 6.4, 6.9 | 8 |
| with no translations on disk, and the chip's start | 5.4 | |
| **`day` for 20 s:** µs of CPU a change; p99, ms | 6.7; 255 | 5; 50 |
| **`bursty` for 20 s:** calls within 50 ms; million changes a second flat out | 92.5%; 1.07 | 99%; 2 |

**On slower EPYC cores,** with the versions in turn. qemu-user made 21,400 and 21,800. Other tenants took 49 core-seconds from the first run of 0.1.0, and at most 3 from the rest.

| | 0.1.0 | 0.2.0, at a431c84b | aim |
|---|---|---|---|
| **`workday` for 60 s,** thousand jobs an hour | no build ends | **78, 70, 79** | |
| against qemu-user | | **3.6, 3.2, 3.7** | 4, and then 6 |
| part of the day that was made, % | 85, 89, 87 | 100, 100, 100 | 100 |
| p99 of the worst kind of call, ms | 30,800, 27,700, 29,000 | 215, 220, 188 | 100 |
| host memory, GiB | 20.4, 19.2, 19.3 | 19.9, 20.1, 19.6 | 21 |
| **`build`,** against qemu-user | 5.1, 5.2, 5.3 | 6.2, 6.3, 6.0 | 8 |
| **`day` for 20 s,** µs of CPU a change | 13.4, 12.8, 13.1 | 8.1, 8.3, 8.1 | 5 |
| p99 of the worst kind of call, ms | 8,230, 6,660, 6,720 | 447, 371, 392 | 50 |
| flat out, million changes a second | 1.04, 1.11, 0.68 | 2.65, 2.69, 2.94 | |

On another such machine, `build` made 94, 93 and 95 thousand jobs an hour with the first version, a453335, against 126, 129 and 132. Beside the day that version ended no build, and made 37% with a p99 of 111 s. That is its third run: most figures of the other two were not recorded.
Where other tenants take much of the time, `workday` is far slower. [Older code](#at-54df3ffc) once ended no build there.

### On many hosts
These are [single runs](waves.md) of nearby commits, on shared virtual machines of 8 cores.

| | measured | aim |
|---|---|---|
| builds on 16 hosts, 304,000 jobs an hour, against four chips of 4 | 3.7 times their mean; 3.45 without the slowest | 3.7 |
| `workday` on 16 hosts: builds, against builds alone | 54% | 70% |
| the day there: made; p99 | 93 to 96%; 34 to 58 s | all; 250 ms |
| 1,000 kernels on 32 hosts, beside 190,000 jobs an hour: made; p99 | 98.5%; 18 s | all; 500 ms |

The day's busiest threads need a round trip between kernels in 14 ms, and on full hosts one takes 25 to 45.

### Other work
These ran on 8 cores of a busy Xeon, and scatter by 15% or more. The aims are for 32. Each link has the method.

| times qemu-user's speed | measured | aim |
|---|---|---|
| [a whole package](oldest-first.md), libogg, whose outputs were not compared | 7.8 to 8.8 | 9 |
| `ninja`: cold; warm | 3.7; 4.4 | 4.5 |
| [lld; mold; `go build`; cargo](rounds.md) | 0.7 to 0.9; 0.5 to 0.6; 1.85; 2.0 | 1.4; 0.8; 2; 3 |
| 8 threads: a stencil; a matrix product; a sharded table; a pipeline | 0.56; 2.2; 0.44; 0.23 | 0.5 |
| 8 threads with a queue: long items; short ones | 0.67; 0.10 | 0.5 |
| [tiny new tests](drop-in.md) through `rookery-riscv64`, against qemu-user 10, one at a time: static; dynamic | 0.66; 1.4 | 0.5 |
| the same, eight at a time | 0.41 to 0.51; 0.84 | 0.5 |

## What the manual had of 0.2.0, and of 0.4.0 at 731d61c8
**0.4.0 beside 0.3.0,** in turn on EPYC cores of family 25, by the commands below with `--seed 26407`. qemu-user made 19,900 and 23,300 jobs an hour, and the multiples are of the faster.

| | 0.3.0, at 6d5399bb | 0.4.0, at 731d61c8 | aim |
|---|---|---|---|
| core-seconds that the cores waited for other tenants | 2.9, 0.9, 0.7 | 1.0, 0.4, 7.8 | |
| **`workday` for 60 s,** thousand jobs an hour, with all of the day made | 46, 63, 59 | **77, 80, 74** | |
| against qemu-user | 2.0, 2.7, 2.5 | **3.3, 3.4, 3.2** | 6 |
| p99 of the worst kind of call, ms | 566, 164, 181 | 185, 178, 184 | 50 |
| longest wait, s | 2.2, 1.1, 0.8 | 0.9, 0.6, 1.2 | |
| host memory, GiB | 19.9, 21.0, 20.3 | 19.9, 19.1, 20.7 | |
| **`build`,** thousand jobs an hour | 108, 103, 113 | **132, 142, 136** | |
| against qemu-user | 4.6, 4.4, 4.8 | **5.7, 6.1, 5.8** | 8 |

A rate of `workday` rests on two or three builds. [A second machine](fewer-trips.md#at-full-size-in-turn) gave 2.9 to 3.2 times. With half of the host's time stolen, [the day collapses](the-cliff.md).

The last run's 7.8 s include these. `survive` struck 60 instances, and all 27 builds were right. A change of `day` cost 8.0 µs. `bursty` for 20 s made 97% of its calls, and 69% within 50 ms.

In 0.2.0 a round trip between two idle kernels took about 230 µs: `go test ./internal/replication/instance -run - -bench Hop`, with 16 kernels on 8 cores of a shared Xeon.

### On many hosts
These are [single runs](sixteen-hosts.md) of 0.4.0, on virtual machines that lost 1 to 2 of their 8 EPYC cores to other tenants. [0.2.0's](earlier-figures.md#on-many-hosts) were better, on other machines.

| | measured | aim |
|---|---|---|
| builds on 16 hosts, jobs an hour | at most 210,000 | |
| `workday` there: builds, against builds alone | about half | 70% |
| the day there: made; p99 | 80%; 69 s | all; 250 ms |
| 1,000 kernels on 32 hosts, beside builds: made; p99 | 67%; 31 s | all; 500 ms |

The day's busiest threads need a round trip between kernels in 14 ms, and there one takes 52 or more.

### Other work
† is 0.4.0 on 32 quiet EPYC cores. The rest is 0.2.0 on 8 of a busy Xeon, unless said, and scatters by 15% or more. The aims are for 32.

| times qemu-user's speed | measured | aim |
|---|---|---|
| [a whole package](oldest-first.md), libogg, whose outputs were not compared | 7.8 to 8.8 | 9 |
| `ninja`: cold; warm | 3.7; 4.4 | 4.5 |
| [lld; mold](saving-a-linkers-heap.md) † | 0.90; 0.50 | 1.4; 0.8 |
| [`go build`; cargo](rounds.md) | 1.85; 2.0 | 2; 3 |
| [pipelines](pipelines.md): heavy stages; light ones † | 0.38 to 0.69; 0.09 to 0.15 | 0.5 |
| 32 threads: a stencil; a matrix product; a sharded table † | 0.37 to 0.51; 0.48 to 1.17; 0.12 to 0.14 | 0.5 |
| 8 threads with a queue: long items; short ones | 0.67; 0.10 | 0.5 |
| [tiny new tests](tiny-tests.md), one at a time: static; dynamic † | 0.37; 0.66 | 0.5 |
| the same, four at a time † | 0.33; 0.54 | 0.5 |

| | measured | aim |
|---|---|---|
| a serial job on 256 kernels, against its time on one | 0.95 to 1.23 | 1.1 |
| [`tar x` and `rm -r` in a folder](round-trips-to-folders.md), against 0.1.0's time | 5 to 6 | 1 |
| [a first `cat` of 20,000 files](packs.md) there, by 0.4.0 on 4 crowded cores | 3.0 to 5.7 s | |
| [a large random file, read from another of 8 kernels](bulk-reads.md); with `--host-memory 8g` | 155; 70 to 130 MiB/s | 400 |
| [scalar floating point](floating-point.md), against native time | 1.1 to 3.9 | 3 |

[The journal](d59d5dab/performance.md) has the other workloads' last figures.

## 0.4.0 beside 0.3.0
256 kernels with `power`, on 32 virtual cores.

**0.4.0 beside 0.3.0,** in turn on EPYC cores of family 25, as root, with the seeds 51731 to 51733. Other tenants took under 3 core-seconds of a run.
The multiples are of each round's faster qemu-user: 23,700, 26,400 and 27,500 jobs an hour. The first was slow, and so flatters.

| | 0.3.0, at 6d5399bb | 0.4.0, at ec42a8df | aim |
|---|---|---|---|
| **`workday` for 60 s,** thousand jobs an hour, with all of the day made | 52, 59, 64 | **86, 82, 83** | |
| against qemu-user | 2.2, 2.2, 2.3 | **3.6, 3.1, 3.0** | 6 |
| p99 of the worst kind of call, ms | 199, 180, 167 | 141, 141, 145 | 50 |
| longest wait, s | 0.8, 0.8, 0.8 | 0.7, 0.6, 0.6 | |
| host memory, GiB | 20.1, 20.4, 21.5 | 21.4, 18.1, 18.5 | |
| **`build`,** thousand jobs an hour | 108, 112, 115 | **131, 137, 150** | |
| against qemu-user | 4.6, 4.2, 4.2 | **5.5, 5.2, 5.4** | 8 |

A rate of `workday` rests on two to four builds, and an untimed first round gave 56 and 71. With an eighth of the cores stolen, [the day falls behind](the-number.md#where-040-stands).

| once each, on a second such machine | the first version, a453335, which syncs nothing | 0.4.0 | without root |
|---|---|---|---|
| `build`, thousand jobs an hour | 147 | 132 | 132 |
| `workday`: the same; part of the day made; p99 | 21; 83%; 46 s | 70; all; 147 ms | 74; all; 184 ms |

There `survive` struck 60 instances, and all 26 builds were right. A change of `day` cost 8 µs, and `bursty` ended 83% of its calls within 50 ms.

On 3 crowded cores, `tar x` into a folder took 29 times a volume's time, for an aim of 6.
