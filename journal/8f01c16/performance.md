# How fast it was at 8f01c16

This page is as it was written then. [performance.md](../../docs/performance.md) has the later figures.

With 256 replicated kernels, Rookery runs `build` **5.8 to 7.0 times as fast as qemu-user** on the same cores (4.9 to 5.3 from cold), with the same outputs.
It does **not** hold the customer's typical day: with no builds it makes 1.90 to 1.93 million of the 2 million changes a second, and some calls wait for seconds.
The number that matters most, jobs an hour on a chip that is also offered that day, is **37,000 to 44,000**, and the day then falls further behind.

Every figure is of commit 8f01c16, and all but [those on many hosts](#on-many-hosts) are from one sitting on one virtual machine: 32 Intel Xeon processors, 125 GiB, Linux 7.3.
Durability is `crash` unless said. The peer is Debian 12's qemu-user 7.2, and [workloads.md](../../docs/workloads.md) defines the workloads.

Several figures in a cell are separate runs, in order, so one figure means one run. No run is left out. A figure in brackets is a median.
† ran side by side with others so marked, each on cores of its own: 18 for `threads` and 2 for the rest. They may still have slowed each other. ‡ is by the guest's clock.

## Misses
A row is here if any run missed. Those runs are in bold. `day` and `workday` were offered 2,000,000 changes a second.

| what | bar | measured |
|---|---|---|
| `workday`, changes a second | 2,000,000 | **1,771,000**, **1,735,000**, **1,748,000**; 90.9, 89.1, 90.6% of the offer |
| `workday`, p99 wait of the worst kind of call | 25 ms | **45.1 s**, **52.1 s**, **47.3 s** |
| `workday`, changes that were cross-kernel | 10% | **8.79**, **8.41**, **8.72**% |
| `day`, changes a second | 2,000,000 | **1,928,000**, **1,920,000**, **1,903,000**; 99.7, 99.5, 98.6% of the offer |
| `day`, p99 wait of the worst kind of call | 25 ms | **5.26 s**, **5.94 s**, **12.5 s** |
| A kill in `build` on 256 kernels, time added | 15%, or that stall | **16.6**, -0.7, 12.0% |
| `unmap`, median wait when 64 kernels touched it, against 4 | at most 6 times | 5.7, **6.5**, 5.3 (3.64 ms, and 3,990 a second) |
| `migrate`, p99 | 10 ms | **13.1**, **12.8**, **13.6** ms |
| `migrate`, a lone one, median | 1 ms | 0.871, 0.930, **1.05** ms |
| `threads`, Go's compiler on 64 kernels against one † | at most 1.3 times slower | **1.65**, **1.49**, 1.07 (40.0 s against 24.2) |

A rate counts the half second that the order takes to spread, so it is a little under the offer even when all of it is made.

**The day's waits are longer than [in an earlier sitting](../earlier-figures.md#at-603ee59) on this machine,** and fewer jobs finish beside a light day. The machine's speed drifts:
[timed alternately](../workday.md#was-it-a-regression) at 500,000 and 1,000,000 a second, the earlier code was no better.

**Another machine may miss more.** On an AMD EPYC, which was not measured again, [an earlier commit](../earlier-figures.md#at-603ee59) missed the bars for
`day`'s rate, cross-kernel part and migrations, both waits of `migrate`, and both programs of `threads`.

## Bars that were met
The migrations of `day` and `workday` are not the balancer's own choice. `--least-moves` forces them, and prefers processes of up to 128 KiB.

| what | bar | measured |
|---|---|---|
| `build` against qemu-user, warm | 2 times; the aim is 4 | 5.8, 7.0, 5.9 |
| `build` against qemu-user, cold | 1.5 times | 5.0, 5.3, 4.9 |
| `workday`, forced migrations a second | 5,000 | 5,439, 5,436, 5,385 |
| `workday`, host memory | 48 GiB | 30.8, 28.5, 30.8 GiB |
| `day`, changes that were cross-kernel | 10% | 10.5, 10.5, 10.3% |
| `day`, forced migrations a second | 5,000 | 5,291, 5,281, 5,283 |
| `day`, host memory | 48 GiB | 22.2, 21.9, 22.0 GiB |
| `day`, making 40,000 processes | 5 s | 0.76, 0.81, 0.81 s |
| `day` offered 5,000,000 a second for 10 s: take-overs; memory | 0; bounded | 0; 17.2 GiB |
| `build`, host CPU on 256 kernels, warm, against one kernel | at most 1.3 times | 0.58, 0.56, 0.58; one kernel took 283 s †, and 273 s alone. The ratios use the lower |
| `build` at scale 0.3, host CPU on 256 kernels against one † | at most 1.3 times | 0.76, 0.72, 0.75; one kernel took 73.5, 86.0, 83.9 s |
| `ninja` against qemu-user | 2 times | 2.4, 2.5, 2.3 (9.20 s against 23.3) |
| `configure`, against qemu-user † | 2 times | 7.8, 7.0, 7.8 (20.6 s against 159) |
| `single`, xz, against qemu-user † | 0.7 times | 1.3, 1.3, 1.2 (12.6 s against 16.4) |
| `single`, Lua, against qemu-user † | 0.7 times | 4.0, 4.0, 3.2 (1.96 s against 7.79) |
| `single`, floating point, against qemu-user † | 0.7 times | 3.4, 6.1, 5.2 (1.18 s against 4.08) |
| `spawn` against qemu-user † | 5 times | 72, 110, 78 (0.555 s against 43.1) |
| `run -- true` on 256 kernels | 2 s | 0.26, 0.23, 0.25, 0.24, 0.23 s |
| `run -- true` on 8 kernels | 0.3 s | 0.036, 0.049, 0.030, 0.050, 0.030 s |
| `run -- true` with an unchanged folder of 100,000 files | 2 s | 0.50, 0.50, 0.50 s; 5.1 s when it is new |
| A kill in `build` on 256 kernels, stall | 5 s | 0.76, 1.4, 1.2 s |
| A kill in `build` on 32 kernels, stall | 2 s | 1.0, 0.73, 0.50 s |
| A kill in `build` on 32 kernels, time added | 15%, or that stall | -0.7, -8.4, -8.6% |
| A kill in `day`, stall | 5 s | 0.57 s |
| A kill in `day`, from the restart to full redundancy | 30 s | 0.38 s |
| `unmap`, the mix, a second | 100,000 | 155,000, 143,000, 153,000 |
| `unmap`, private, a second | 1,000,000 | 4,410,000, 4,410,000, 4,220,000 |
| `revoke` at scale 0.2, median wait of 10 wide ones | twice that unmap's: 7.28 ms | 3.70, 3.18, 2.79 ms |
| `revoke` at scale 0.2, median wait of 4 deep ones | 7.28 ms | 3.79, 3.49, 3.98 ms |
| `revoke`, uses after return | 0 | 0, 0, 0 |
| `migrate`, a second | 5,000 | 9,630, 9,430, 9,190 |
| `hotpage`, pinned, transfers a second | at most 200 | 68, 54, 51 |
| `hotpage`, pinned, adds against one kernel's | 0.5 | 0.99, 0.96, 0.97 |
| `hotpage`, pinned, the slowest thread's part of an equal share | 0.5 | 0.59, 0.74, 0.58 |
| `hotpage`, turns a second | 1,000 | 2,320, 4,980, 2,190 |
| `threads`, xz -T16 on 64 kernels against one † | 8 times faster | 10.6, 12.2, 14.2 (4.37 s against 59.4) |
| Ten unpinned writers of a page come together ‡ | 1 s | 0.61, 0.64, 0.71 s |
| 256 busy processes spread over 64 kernels ‡ | 2 s | 1.53, 0.51, 0.48 s |
| `go run ./cmd/rookery demo` with only the modules downloaded, on 32 cores | 60 s | 32 s |
| The demo on 2 cores † | 300 s | 94, 100, 108 s |
| 1,000 kernels on 2 cores, start † | 60 s | 9.06 s |
| 1,000 kernels on 2 cores, idle: the worst 20 s † | 25% of a core | 18.2% |
| 1,000 kernels on 2 cores, memory: the most after any step † | 16 GiB | 4.7 GiB |
| 1,000 kernels on 2 cores, take-overs † | 1, for the kill | 1 |

Take-overs in `build`, `day` and `workday` with no fault: 0 in 18 runs. `ninja`, `configure` and `single` had no translations on disk, and every output equalled qemu-user's.
The spreading met its bar here, but [one run in ten missed it](../workday.md#preempting-unless-restless) on a shared host.
A fourth run of `threads` had the machine to itself, and met both bars: xz was 12.1 times faster, and Go's compiler took 0.85 of its time on one kernel. The sitting ended as its chip shut down.

## The baseline, now and qemu-user
Three rounds, each of the baseline, then qemu-user, then the final code. The baseline is 7aa08df, which already had a first translator.
One line of its harness was changed, so that it did not run qemu-user too.

![Wall time of build: every run of the table below](performance.svg)

| `build` | wall time, s | host CPU, s | jobs an hour, median |
|---|---|---|---|
| qemu-user | 34.8, 41.0, 35.7 | 1,060, 1,250, 1,060 | 33,700 |
| baseline, cold | 13.2, 11.1, 12.5 | 301, 281, 296 | 96,000 |
| baseline, warm | 10.0, 11.5, 11.3 | 262, 285, 287 | 107,000 |
| now, cold | 6.93, 7.68, 7.23 | 178, 194, 185 | 166,000 |
| now, warm | 5.98, 5.89, 6.04 | 159, 153, 157 | 201,000 |

## Builds beside the day
`workday` builds again and again while `day` is offered, for 90 s at the highest rate and 60 s at the others. Builds that outlast the offer are not counted.

| offered, a second | 500,000 | 1,000,000 | 2,000,000 |
|---|---|---|---|
| **jobs an hour** | 90,600, 74,300, 79,000 | 62,300, 50,000, 49,100 | 43,700, 37,400, 43,600 |
| builds counted | 4, 3, 3 | 3, 2, 2 | 3, 2, 3 |
| changes a second | 494,000, 491,700, 489,100 | 967,700, 950,400, 967,300 | 1,771,000, 1,735,000, 1,748,000 |
| the part of the offer that was made, % | 100, 100, 100 | 100, 99.3, 99.97 | 90.9, 89.1, 90.6 |
| cross-kernel, % | 10.4, 10.5, 10.5 | 10.5, 10.4, 10.5 | 8.79, 8.41, 8.72 |
| migrations a second | 5,455, 5,430, 5,409 | 5,403, 5,322, 5,381 | 5,439, 5,436, 5,385 |
| p99 wait of the best kind of call | 47.5 ms, 62.4 ms, 57.6 ms | 82.9 ms, 124 ms, 110 ms | 468 ms, 802 ms, 506 ms |
| p99 wait of the worst kind | 461 ms, 966 ms, 648 ms | 3.18 s, 6.13 s, 5.54 s | 45.1 s, 52.1 s, 47.3 s |

No run met the bar for waits. At 2,000,000 the processes that span kernels fall behind most, so what is made is an easier mix than the workload asks for.

## The day alone
| offered, a second | 200,000 for 60 s | 1,000,000 for 60 s | 2,000,000 for 60 s | 5,000,000 for 10 s |
|---|---|---|---|---|
| changes a second | 198,700 | 988,600 | 1,928,000, 1,920,000, 1,903,000 | 2,924,000 |
| the part of the offer that was made, % | 100 | 100 | 99.7, 99.5, 98.6 | 75.0 |
| cross-kernel, % | 11.0 | 10.6 | 10.5, 10.5, 10.3 | 5.82 |
| migrations a second | 4,369 | 5,461 | 5,291, 5,281, 5,283 | 5,128 |
| p99 wait of the best kind of call | 3.64 ms | 16.8 ms | 14.7 ms, 16.4 ms, 17.9 ms | 4.23 s |
| p99 wait of the worst kind | 7.76 ms | 189 ms | 5.26 s, 5.94 s, 12.5 s | 10.1 s |
| flat out afterwards, changes a second | 1,360,000 | 1,180,000 | 2,080,000, 1,960,000, 2,130,000 | 1,890,000 |
| migrations a second then | 6,500 | 2,980 | 3,130, 3,140, 2,980 | 3,740 |

No run met the bars for waits and for migrations together.

## Under a fault
On 256 kernels, with `day` offered 2,000,000 changes a second for 20 s. Each fault lasted five seconds.
A stall, here and above, is that of one guest on the victim's kernel: other processes were not watched. A loss below zero is noise.

| | `build`: stall, s | whole again after, s | throughput lost, % | `day`: stall, s | whole again after, s | throughput lost, % |
|---|---|---|---|---|---|---|
| kill | 0.76 | 0.072 | 14 | 0.57 | 0.38 | 0.63 |
| pause | 2.0 | 0.055 | 12 | 1.8 | 0.078 | 1.0 |
| cut | 2.3 | 0.097 | 20 | 1.7 | 0.12 | -0.47 |

## With durability `power`
Every kernel's log was on one virtual disk. The bars are for `crash`.

| | |
|---|---|
| `build --quick` | 8.62 s, 139,000 jobs an hour |
| `day`, 2,000,000 offered for 3 s | 56% made, at 134,000 a second; 2,120 migrations a second; worst p99 22.2 s; 62,100 flat out |
| `unmap` at scale 0.1, a second | private 695,000; touched by all 292; the mix 18,200 |
| `revoke` at scale 0.05 | the slower of two wide ones 24.6 ms; one deep one 16.0 ms |
| `migrate` at scale 0.3 | 1,140 a second, p99 95.9 ms; a lone one 2.43 ms at the median |

## A million files, and one directory ‡
| 256 kernels, each with one writer; calls a second | all in one directory | each in a directory of its own |
|---|---|---|
| create 400 files each | 184,000, 137,000, 127,000 | 212,000, 167,000, 157,000 |
| create, rename and remove 400 each | 498,000, 390,000, 330,000 | 558,000, 466,000, 423,000 |
| create and write 4,000 each, 1,024,000 in all; files a second | 179,000, 138,000, 159,000 | |

One process on a chip of four † made a million empty files in 14.2, 16.2, 12.0 s. Its kernel never stood still for more than 0.22 s.

## On a small machine
1,000 kernels with durability `power`, held to two cores †, in one run. The rows with bars are above. Memory was measured, not limited.

They built Lua with `make -j8` in 16.0 s from cold, and in 12.9 s with a compiler's instance killed. `unmap` at scale 0.01, which is one process on 64 kernels
and checks itself, took 26.5 s. Then they idled on 3.1% of a core for 140 s. Resuming took 22.1, 33.7, 25.5 s.
Every build gave the same objects and program, the one after the resumes too.

## Not measured
[The journal](../earlier-figures.md) has figures of earlier commits for the first two.
- Any other kind of machine.
- The baseline on anything but `build`.
- `revoke` at full scale, `day` for 60 s with `power`, and the memory that a million files take.
- What the tools for looking into a job cost `build` while they are off. The bar is 2%, and runs differ by more than that.

## Repeating it
```
sudo apt-get install mmdebstrap qemu-user-static debian-archive-keyring xz-utils gcc-riscv64-linux-gnu
go build ./cmd/rookery && ./rookery image debian debian && ./rookery image debian ninja --with python3,ninja-build
git worktree add ../baseline 7aa08df && go build -C ../baseline ./cmd/rookery

for round in 1 2 3; do ../baseline/rookery bench build; ./rookery bench build; done
python3 journal/8f01c16/plot.py    # draws the plot from the table of build above

for w in 'workday --quick --duration 90s' 'workday --quick --rate 1000000' 'workday --quick --rate 500000' \
	day 'day --rate 1000000' 'day --rate 200000' 'day --rate 5000000 --duration 10s' migrate unmap 'revoke --scale 0.2' hotpage threads \
	'ninja --image ninja' configure single spawn start 'start --kernels 8 --scale 0.01' \
	'build --quick --kernels 1' 'build --quick --scale 0.3' 'build --quick --scale 0.3 --kernels 1' \
	'failover --duration 20s' 'failover --quick' 'failover --quick --kernels 32'; do
	./rookery bench $w
done
for w in 'build --quick' 'day --duration 3s' 'unmap --scale 0.1' 'revoke --scale 0.05' 'migrate --scale 0.3'; do
	./rookery bench $w --durability power
done

mkdir /tmp/guests
for p in guest/tests/balance journal/experiments/hot-directories/{writers,hoarder}; do
	riscv64-linux-gnu-gcc -O2 -static -pthread -o /tmp/guests/${p##*/} $p.c
done
./rookery run --kernels 64 --dir /tmp/guests ./balance forked_processes_spread_and_stay    # and threads_that_fight_come_together
./rookery run --kernels 256 --dir /tmp/guests ./writers keep 400    # and stem 400, each also with "apart"; and fill 4000
./rookery run --kernels 4 --dir /tmp/guests ./hoarder 1000000 0 1000000
time GOCACHE=$(mktemp -d) ROOKERY_HOME=$(mktemp -d) taskset -c 0,1 go run ./cmd/rookery demo    # the modules are already downloaded
taskset -c 0,1 ./rookery up --state /tmp/small --kernels 1000 --image debian --durability power    # then exec, fault, down and up
```

## On many hosts
Commit 8f01c16, in one sitting, on 16 **small** virtual machines, with 2 cores and 8 GiB each, and with durability `crash`. Their network goes through
tunnels that use their own cores, and such machines can differ by a factor of two, so compare only within this section.
Each `build` has ten projects for every 16 cores, and its outputs equalled qemu-user's. The time is the client's, with taking the folder in and
copying it back. No run had a take-over.

![Jobs an hour against hosts: every run of the table below](scaling.svg)

| hosts | kernels | objects | median | thousands of jobs an hour, every run |
|---|---|---|---|---|
| 4 | 16 | 167 | 32,500 | 27.2, 29.6, 27.4, 28.9, 27.6, 28.6, 32.5, 33.6, 29.6, 37.5, 34.6, 35.4, 35.3, 36.1, 34.7, 39.2, 32.4, 31.1, 31.9, 31.2, 36.1, 34.3, 32.6, 35.9 |
| 16 | 64 | 668 | 108,000 | 74.4, 95.1, 92.5, 108, 114, 107, 110, 108, 110 |

**16 hosts finish 3.32 times the jobs of 4; the bar is 3.** There is little slack. In each of three rounds the machines ran three builds as one chip, and then two on each
of four chips. The rounds gave 3.22, 3.06 and 3.37, and both sizes were slowest in the first. The first run on 16 had no translations on disk, and is 2.29 times
the median on 4. The slowest of the others is 2.84 times.

Over a build on 16 hosts the cores were 62 to 74% busy, with 40 to 52% in instances, 8 to 9% in `rookery host` and 5 to 6% in the tunnels. No host used more than 1.3 GiB.

Larger hosts, 32 hosts, 1,000 kernels and the day on many hosts were timed only at [an earlier commit](../many-hosts.md#on-32-hosts-at-603ee59), and **the day was missed there**.

To repeat it, start `rookery host --durability crash` on each machine ([hosts.md](../../docs/hosts.md)). Then:
```
rookery bench build --quick --state DIR --scale 2    # 1 for every 16 cores
python3 journal/8f01c16/scaling.py    # draws the plot from the table above
```
The first run at each scale has qemu-user make the outputs to compare with.
