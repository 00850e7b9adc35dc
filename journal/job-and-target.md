# The main job and the target

## The problem
A chip designer plans a 256-core RISC-V part with mixed cores and no shared memory, and wants to see real software on it before it
exists. A simulator can be made to look good on almost any number, so the number had to be chosen before the design.

## What was chosen
**The job** is a build team's real work, with every output right, while kernels fail. **The number** is compile jobs finished per
hour on given host cores, with 256 kernels and replication on. [docs/workloads.md](../docs/workloads.md) defines it.

The peer is qemu-user, because that is what a team would use instead. On `build` (334 objects, one shared 32-core Xeon VM, three
alternating runs):

| | wall, s | host CPU, s | jobs an hour |
|---|---|---|---|
| qemu-user 7.2, Debian's riscv64 gcc 14 | 30.5, 30.6, 30.6 | 910 | 39,300 |
| qemu-user 10.0, the same | 35.2, 35.4, 36.6 | 1,070 | 34,000 |
| the limit: x86-64 cross gcc 12, no emulation, zlib's tests not run | 2.0, 2.0, 2.1 | 51 | 595,000 |

The older qemu-user is the faster, so it is the one to beat. There is room:
- In a Lua build, 28% of its time is in generated code and 68% in QEMU itself. It translates anew in every process: compiling a
  one-line file takes 0.9 s, against 17 ms native.
- It starts 72 `/bin/true` a second, and Linux 1,430 (one run).
- One `gcc -O2 -c` of a Lua file makes about 2,000 system calls. Over half are path queries, and about 540 change state. So lookups
  and private mappings have to be local.

## What a review changed
The job and the target were reviewed without sight of the design. The review agreed on the job, and changed the rest.

| first draft | objection | now |
|---|---|---|
| the build alone | it is the weakest test of consistency, and its speed mostly measures instruction translation | the number counts only on a chip that also holds `day`, and the cost of 256 kernels is reported against one |
| waits in general | cheap calls hide dear ones | waits have a limit, the host's clock, and a figure for each kind of call |
| one figure for unmaps | a private unmap says nothing of a storm | figures for 1, 4 and 64 sharers |
| 32 GiB, 200,000 files | too small | 128 GiB, a million files |
| | | guests must outlive their kernel |

The review also doubted 2 million changes a second on 32 cores, since qemu-user with no replication spends about 14 µs on one. Only
a run of `day` can settle that.
