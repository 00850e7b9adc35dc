# The day on a host that is short of cores

## The problem
On a machine that lost a tenth of its time to other tenants, `workday` had a p99 of 13 s, although the day needs only half of the cores and the builds are nicer than it.

We made that happen at will: on each core a real-time thread takes 20 or 30% of the time, in pieces of 15 ms on average. All runs are a quarter of `workday` for 22 s, with 64 kernels on one 8-core virtual machine.
The builds' progress is in guest instructions a second, and the p99 leaves out the first 4 s. **Like runs differed by a fifth,** and the code changed between the tables.

## The cause
A compiler's thread holds its kernel while it is in a slice, also when Linux has set it aside. On a calm host windows waited 1.4 s in each second for such threads, in all. With a fifth of the time stolen they waited 4.
The day's threads then fall behind and are hurried, which makes more windows, and leaves the compilers still less. Seven windows in ten were hurried, where a calm host has three.

| 20% stolen | p99, ms | builds, G/s |
|---|--:|--:|
| 8 turns, bound to cores | 3,084; 1,234 | 1.66; 1.77 |
| not bound | 594; 497 | 1.40; 1.31 |
| 4 turns | 245; 702 | 1.74; 1.17 |
| 2 turns | 199; 209 | 1.36; 1.04 |

So binding had made it worse, as we had feared. But on a calm host of 32 cores [fewer turns leave cores idle](hurrying.md).

## What was built
**Fewer turns while kernels are behind** ([restraint.go](../internal/replication/cores/restraint.go)). A kernel knows when a thread asks to sleep until a time that is long past, and says so when it claims a turn.

| 30% stolen | p99, ms | builds, G/s | claimants that were behind |
|---|--:|--:|--:|
| as before | 3,556; 3,970 | 1.79; 1.95 | over 23% |
| instead, compilers ask Linux for slices of 0.1 ms | 6,262; 4,466 | 1.79; 1.63 | over 23% |
| **with restraint** | **257; 273** | 1.56; 1.62 | 11% |
| with restraint, and nothing stolen | 114; 116 | 6.68; 6.48 | under 1%, so it does nothing |

At full size, on machines that really lost time, the p99 was 0.35 s in one run and 3 to 4 s in two others. In one of those, which lost a fifth, no build ended in 60 s. See [performance.md](../docs/performance.md). Restraint cannot help once the day alone is too much.

**Go's monitor thread** took 4.6% of the host, since any ordinary system call wakes it for sixty polls. A breakpoint on that showed four callers, of which the worst was a new look at the disk's free space, ten times a second on each kernel.
With raw calls there it takes under 1.5%.

**A kernel is paced as soon as eight timers have gone off,** and not at the end of a period of 250 ms. When the day began, all kernels had gone that long with no slack, just when their caches and connections were cold.
We did not time this by itself, and the first two seconds are still the slowest.

## What gave little, or lost
**A wrong guess** was that the humble thread mostly waits before it has begun. The loop now takes the engine back in that case, which cut the windows' wait by only an eighth to a sixth.

**Dividing the cores,** so that loops never take a core from a compiler, was tried with throwaway switches on a calm host.

| cores kept for compilers; turns | p99, ms | builds, G/s |
|---|--:|--:|
| none; 8 | 121; 117 | 4.95; 5.69 |
| 3; 3 | 118; 111 | 5.11; 5.19 |
| 3; 5 | 117; 120 | 5.67; 5.43 |
| 3; 8 | 131; 164 | 6.34; 5.67 |
| 4; 4 | 242; 469 | 6.07; 5.13 |
| *when the machine was slower:* none; 8 | 128 | 3.46 |
| 4; 4, in four variants | 5,648 to 11,635 | 3.12 to 3.57 |

A compiler on a core of its own is a third faster, but the loops' cores then idle, and the gain is within the noise. One core too few for the loops is a collapse.

**Less patience** would lower the day's p99 when it is alone. At full size, once started, it was 69 ms with threads pressed after 100 ms, and 48 after 35, at the same CPU (8.4 µs; one run each).
The start still put the worst kind at 219 ms, against a bar of 50. Beside builds the slack is twice as long, and all wide threads would be pressed all the time, so we left it.
