# The first runs on real hosts

Until now `rookery host` had run only on loopback. These runs were on virtual machines with 4 cores and 16 GiB each, 1 to 2 ms
apart. Their network goes through tunnels that use the machines' own cores (a tunnel was the busiest process on two of the three
hosts where we looked), and their processors may differ by a factor of two. So compare figures only within this page.

[trunks.md](trunks.md) tells how the misses below were mended, and has the later runs. [The last on 32 hosts](#on-32-hosts-at-603ee59) are at the end of this page.

## Missed, or not run
- Only run 6, which is short and had no build beside it, came after all the fixes.
- **`day` with 1,000 kernels on 16 hosts did not finish.** Making the processes took 29 s, and the offered phase had not ended 92 s
  later. Each pair of instances has its own TLS connections, and each costs the far `rookery host` two descriptors. The first host ran out at
  its limit of 20,000 ("too many open files"). The check before starting does not count these. Two minutes later only 937 instances were seen up. Not fixed: the cure is one connection
  for each pair of hosts.
- **`day` with 256 kernels on 32 hosts made 286,000 changes a second** of the 2 million offered.
- **16 hosts against 4 is 3.08 times by the medians**, and 2.8 to 3.5 by single runs. That is on the bar of 3, with no slack.
- **Some builds still take nearly twice as long.** In the one that we looked into, all was waiting for one `ld`: see below.
- Each of the two builds with 1,000 kernels had one take-over, with no fault. The first host was 99% busy.
- Not run: latencies of `day` (each host keeps its own stamps), `day` for longer than 5 s, a build across a loss of power on all
  hosts (its client was on one), durability "crash" under faults, faults on more than 5 hosts, Slurm or systemd on real machines.
- Outputs were compared with an undisturbed run's on a chip, and not with qemu-user's.

## Faults
`rookery check --state` ran its clients against the running chip, with durability "power", while the machines were broken from outside.
In runs 1 to 3 it was on a sixth machine that could reach both sides of every cut. No command sets that up: we gave it a copy
of `chip.json` with `"here": -1`, held the supervisor's lock by hand, and had first run it once on a host, so that the stores had its guest.
Beside it ran builds of three copies of Lua and two of zlib, 167 objects.

| run | hosts, kernels | faults | seconds, calls | result |
|---|---|---|---|---|
| 1 | 5, 20 | cuts of one host and of two, a one-way cut, a pause, a loss of power, a disk at 20 operations a second, and a bad network (20 ms, 10 ms of jitter, 2% lost, 2% reordered, 1% doubled) | 195, 128,986 | one violation, the checker's own; build right |
| 2 | 5, 20 | the same kinds, a host destroyed and replaced by an empty one, and two hosts restarted an hour ahead and an hour behind, and then cut off | 267, 151,596 | all kept; 4 builds right |
| 3 | 5, 20 | all hosts lose power at once, three times | 49, 25,581 | all kept |
| 4 | 4, 16 | with the checker on the first host, that host is cut off for 7 s; another has a clock an hour behind | 16, 3,302 | **promise 5 broken**; build right |
| 5 | 4, 16 | the same cut, with clocks an hour ahead and behind | 8, 2,404 | **a new job was refused** |
| 6 | 4, 16 | the same, and then a one-way cut, a pause and a loss of power | 65, 41,641 | all kept |

In run 2 the last change behind a cut was sent 0.98 s into it. The longest that a fault of one host held up a witness elsewhere was 0.6 s for
a cut or a loss of power, 1.4 s for a one-way cut (2.6 s in run 1), 2.0 s for the destroyed host, and 7.1 s for the slow disk. The
replacement had fetched the image and caught up 9 s after it was started. Runs 1 to 3 came before the clock's fix, and run 1 before the balancer's.

## What that found
**The checker met its own old file.** In run 1 the very first read of `/tmp/file-1` returned what an earlier check of that chip had left there.
A check of a running chip now numbers its objects from the time of day. The judge is unchanged.

**A clock that is ahead stopped every timer** (963c96e). The guest's clock follows the fastest host and never goes back. After one host had
been an hour ahead, the chip's clock stood still, and `sleep 1` had not ended after 5 s on any of three kernels: it would have taken the hour.
`check` passed all the same, since its guests never sleep. A kernel whose host is more than a second behind it now adds the difference to
the logged time. With hosts an hour ahead and an hour behind, a job with `sleep 1` then took 1.04 to 1.14 s. Refusing times from the future
would have been simpler, but `make` needs a file to be newer than its inputs. The guest's date stays ahead until the host's catches up, and
moves of a kernel among hosts with three different clocks can put it further ahead.

**A client that was cut off lost its job.** In run 4 a job ended with "the attachment has expired", though promise 5 allows a client two
minutes. The far host gave up on the connection after 4 s, its instance took the closed socket for a dead client, and the kernel then waited
only 2 s. Runs 1 to 3 never cut a client off. A host now shows the instance a closed socket only if the client hung up. The price is that
a dead client whose connection was reset keeps its job for the two minutes. Run 5 then found that a job could not be started from a host
that was cut off, for want of a second copy of its files. It now waits for up to two minutes. Only run 6 tests that.

**A moved linker crawls** (d42fedf). The first three builds ran into limits of 60, 40 and 22 s, with the chip nearly idle but for a few `ld` that
had used 0.02 s of CPU. We took it for a deadlock, but they were advancing, and `rookery fault delay 1ms` shows the same on one host. A link makes
thousands of seeks and reads. An open file that a job has written stays where it was opened, so after a move each of those is a round trip.
The balancer now leaves a process alone while it reads or writes more than once in 100,000 ticks. Builds of that size then took 17 to 38 s.

That is not the whole cure. One of two builds on 32 hosts took 106 s instead of 67, and ended with a lone `ld` on another kernel than its parent. We did
not see whether it had been moved, or was only reading from afar. The real cure is probably for any open regular file to move with its process.

## The build on more hosts
Durability "crash", a quarter of the cores big. There were five projects for every 8 host cores, each with `-j8` and text of its own. The time
is the client's, with taking the folder in and copying it back, after one small build to warm the translations. All runs of one size gave the same hash.

| hosts | kernels | objects | seconds | jobs an hour, median |
|---|---|---|---|---|
| 4 | 32 | 334 | 43.2, 44.8, 42.4 | 27,900 |
| 16 | 128 | 1,336 | 61.5, 56.1, 51.0 | 85,800 |
| 16 | 1,000 | 1,336 | 91.3, 88.6 | 53,500 |
| 32 | 256 | 2,672 | 66.9, 105.6 | 143,800 and 91,100 |
| 16, with big and little cores in turn | 128 | 1,336 | 53.9, 96.9, 51.7 | 89,200 |

**What limits it is the processors of the first quarter of the hosts.** Hosts take equal runs of the cores, so those have all the big ones,
which new processes try first. On 16 hosts they were 77% busy or more and the rest 40 to 58%. On 32 it was 74 to 88% and 33 to 54%. With
1,000 kernels three of the first four were at 79 to 99%, and the last twelve at 6 to 28%. A chip file that lists big and little cores in turn
evened that out (62 to 80% everywhere), but was hardly faster. No host that we looked at used more than 3.7 GB.

## `day`
40,000 processes, `--least-moves 5000`, 2 million changes a second offered for 5 s, one run of each.

| hosts | kernels | making the processes | offered | flat out |
|---|---|---|---|---|
| 32 | 256 | 3.8 s | 5.27 million changes in 18.4 s: 286,000 a second | 174,000 a second |
| 16 | 1,000 | 28.9 s | did not end | not reached |

On 32 hosts there were 26,222 migrations in the 41 s, and no take-over. The first host was 68% busy and most others 20 to 30%, so the limit is not
the processors. We think that it is round trips: 9% of the changes crossed kernels, and the busiest processes wait for each in turn.

## On 32 hosts, at 603ee59
These figures were in [performance.md](8f01c16/performance.md#on-many-hosts) until 8f01c16 was timed, on fewer and smaller hosts. They are no claim about the final code.

They are of one sitting, on 32 virtual machines with 4 cores and 16 GiB each, with durability `crash`. Their network goes through
tunnels that use their own cores, and such machines differ by up to a factor of two, so compare only within this section.
Each `build` has ten projects for every 16 cores, and its outputs equalled qemu-user's. The time is the client's, with taking the folder in and
copying it back. No run had a take-over.

| hosts | kernels | objects | median | thousands of jobs an hour, every run |
|---|---|---|---|---|
| 4 | 32 | 334 | 66,900 | 51.8, 44.6, 50.7, 50.9, 63.8, 67.1, 65.2, 68.3, 58.2, 58.3, 64.7, 67.1, 62.9, 64.5, 69.4, 72.1, 61.8, 67.7, 73.1, 72.3, 65.2, 63.7, 64.2, 66.7, 67.5, 68.4, 72.7, 75.0, 76.7, 74.6, 71.7, 72.5 |
| 16 | 128 | 1,336 | 214,000 | 187, 219, 228, 208, 207, 227, 205, 224 |
| 32 | 256 | 2,672 | 410,000 | 400, 403, 430, 438, 410 |
| 16 | 1,000 | 1,336 | 237,000 | 247, 226, 238, 236 |

The table leaves out each machine's first build, which had no translations on disk: 38,400, 50,100, 44,300 and 48,500 an hour on 4 hosts, and 164,000 on 16.

**16 hosts finish 3.19 times the jobs of 4; the bar is 3.** There is little slack. Each half of the machines ran as one chip and as four chips,
one half in each order, and gave 3.05 and 3.35. The slowest single run on 16 is 2.80 times the median on 4. 32 hosts finish 6.1 times the jobs of 4.

Only for the first five to ten seconds of a build are the hosts' cores the limit. At the peak they are 73 to 95% busy, with 54 to 72% in instances and 6 to 8% in
`rookery host`. Then it is round trips: the steps of zlib's `configure` and tests follow one another, and the cores fall to about half. No host used more than 2.3 GiB.

### The day, alone and beside builds
**None of these holds the day.** Each is one run. `workday` builds the ten projects of scale 1 again and again while `day` is offered.

| | bar | `day` | `day` | `workday` | `workday` |
|---|---|---|---|---|---|
| kernels, hosts | | 256, 32 | 1,000, 16 | 256, 32 | 256, 32 |
| changes offered, a second | 2,000,000 | 2,000,000 | 2,000,000 | 2,000,000 | 500,000 |
| offered for, and took | | 60 s, 65.7 s | 10 s, 21.8 s | 60 s, 65.2 s | 60 s, 61.6 s |
| making 40,000 processes | 5 s | 1.96 s | **13.3 s** | not timed | not timed |
| changes made, a second | 2,000,000 | **1,607,000** | **484,000** | **1,604,000** | 487,000 |
| the part of the offer that was made | all | **88%** | **53%** | **87%** | all |
| of them cross-kernel | 10% | **8.2%** | **8.95%** | **8.0%** | 10.5% |
| migrations a second | 5,000 | 5,019 | **3,356** | 5,128 | 5,337 |
| median wait of the worst kind of call | | 8.6 s | 8.9 s | 11.8 s | 43 ms |
| p99 wait, from the best kind to the worst | 25 ms | **0.59 to 35 s** | **14 to 18 s** | **1.1 to 37 s** | 16 to **387 ms** |
| builds that ended within the 60 s took | | | | 32.3 s | 23.2, 22.5 s |
| their jobs an hour | | | | 37,200 | 52,600 |
| flat out, changes a second | | 523,000 | 116,000 | not timed | not timed |
| the hosts' cores: busy, in instances, in `rookery host` | | 65%, 18%, 15% | 86%, 30%, 15% | 68%, 21%, 14% | 59%, 17%, 14% |
| open files of a `rookery host`, at most | | 165 | 283 | 165 | 165 |

The waits are those on the first host's kernels. **Short ones cannot be trusted here.** Some kinds had medians below zero, down to -9 ms, so all may be too short by
that much or more. The likely cause is that the hosts' clocks differ: a wait begins when the call was due by the guest's clock, and ends by one host's.

On 32 hosts the limit is round trips. Most processes keep up, but the 28 that have threads on 64 kernels wait for each cross-kernel change in turn, and fall
behind by 38 s. With 1,000 kernels the limit is the cores, and much of them goes on moving 25,000 packets a second from each host.

The flat-out rate is a fixed amount of work over the time of the slowest process. In both runs of `day` the last 25 s or so of that phase had nearly idle hosts, of which a few
traded about 1,000 packets a second. That looks like a few processes that make one round trip after another. We did not find out which.

To repeat it, start `rookery host --durability crash` on each machine ([hosts.md](../docs/hosts.md)), with `--least-moves 5000` for `day` and `workday`. Then:
```
rookery bench build --quick --state DIR --scale 4    # 1 for every 16 cores
rookery bench day --state DIR
rookery bench workday --quick --state DIR --rate 500000
```
The first run at each scale has qemu-user make the outputs to compare with. At scale 8 that did not fit in 32 GiB, so we had it build a quarter of the projects at a time.
