# The main job on a tree that changes

[sa14](bugs/sa14-a-replay-sees-other-holes.md) got past every workload, since each builds a fresh copy once. So [this script](experiments/changed-tree/run.py) does what a team does: GCC's torture tests are in git, in a live folder, and are checked out, built, changed and built again.
It has 3,702 C files, of which 1,287 are compiled. The second commit removes some hundreds and changes a third of those that are compiled. After each step all sources and objects are compared with those of qemu-user 10.

It ran at f730e559, on 256 kernels beside the whole day, on 32 EPYC cores that a tester's scripts shared. Each step had its fault one or eight seconds in.

| step | fault | s | million changes a second | outputs | qemu-user, with no day, s |
|---|---|--:|--:|---|--:|
| `git checkout` | the gateway's instance is killed | 71 | 2.00 | equal | 1 |
| `make -j64` | the same | 39 | 2.01 | equal | 77 |
| `ninja -j64` | `down` in 4.5 s, `up` in 12.9 s | 45 | 1.99 | equal | 58 |
| `git checkout` of the second commit | a kill | 35 | 2.00 | equal | 1 |
| `make -j64` | `down` in 3.2 s, `up` in 10.9 s | 38 | 2.00 | equal | 19 |
| `ninja -j64`, `git status` | a kill | 10 | 1.99 | equal | 19 |

Two earlier runs, on 16 and 256 kernels, were equal too. The last step may have ended before its kill.

**A checkout is the slow step:** 19 ms a file beside the day, where qemu-user takes 0.3 ms. It was not timed with no kill, nor at c3ad71be.

## What the fixes cost the number

c3ad71be and f91379bc ran in turn, three times each, on 32 EPYC cores that ran nothing else and waited under 1 s in each run. Thousands of compile jobs an hour:

| workload | c3ad71be | f91379bc |
|---|---|---|
| `workday` | 87.3, 92.7, 89.0 | 87.1, 85.6, 96.3 |
| `build` | 142.6, 142.2, 140.8 | 142.7, 139.6, 149.2 |

The ranges overlap, so three runs show neither a cost nor a gain. Every run made all of the day. A pair of warm-ups on a noisy host gave 44.5 and 67.8.
