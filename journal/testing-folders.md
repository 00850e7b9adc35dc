# Testing live folders against Linux

## The problem
The tests of the snapshot held each build to a rule of our own: after any change of bytes, `make` rebuilds. No order of times keeps that rule, and
sixteen known issues were stories in which it failed. With Linux as the yardstick, the tests needed Linux as their judge.

## Options
| question | chosen | rejected, and why |
|---|---|---|
| Where does the right answer come from? | Each story is played twice, step by step, and the two must agree. | Writing the answer down: that is how the wrong rule got into 168 stories. |
| What plays Linux? | The host's own programs. | qemu-user in the image has the very same programs, but needs user namespaces and Linux 6.7. It was not tried. |
| How are times compared? | A time that a clock gave counts as the number of the step in which it fell. Any other must be equal to the nanosecond. | Comparing only what `make` does shows a wrong time only if a later step depends on it. |
| How do jobs overlap without racing? | A job is a shell, and a step is one line of input and its answer. The contract orders both. | Detached jobs that run by themselves have several right results. |

The old stories were carried over by running their tests against a recorder. Sixteen that leaned on unfinished files, open files or the copy-back were
rewritten or folded into tests of the contract. Before any was played on Rookery, all 181 and 100 random ones were played Linux against Linux.

## What went wrong in the tests
- `tar` keeps whole seconds unless it is given `--format=posix`, so a time fell into the step before.
- The host's ninja and the image's cannot read each other's logs. Each has outputs of its own.
- A link with `..` in it was moved up a level, and led out of the folder. Linux followed it, and Rookery rightly did not.
- The checker lent a file of a folder through `/proc` to another job, which is refused.
- A clock that is set back leaves `make` stale on Linux too, so the tests of wrong clocks now clean after such a step.

## What they found
The written stories found nothing: three failed at the first try, for a mistake in how the test ended a shell. The random ones found two faults, both by comparing a running shell's view with the host's.
- A directory that no job had listed kept its old time.
- With two folders that overlap, a directory kept its old time. The first 20 seeds of 80 steps passed, and 8 of the next 40 or so, with 120 steps, failed. After the fix 40 new ones passed.
  So two seeds for each kind of chip only guard against gross faults: run more after a change to the protocol.

The older tests of hosts found that a client whose host was lost waited for that host's server for ever. The audit found that changes were not
replayed rightly after a loss of power on the folder's machine, which no story has.

## The cost to the main job
`rookery bench build --quick --scale 0.2 --kernels 16 --durability crash`, with both builds side by side on 16 cores that others were also using
(a load of over 200 on 32). The differences are within the noise, and the later build has other changes too.

| | snapshot (d59d5dab) | live |
|---|--:|--:|
| wall time, two runs | 15.9 s, 17.3 s | 14.7 s, 15.5 s |
| host CPU | 65.4 s, 66.1 s | 63.8 s, 59.9 s |
| messages, in another pair of runs | 16,533 | 17,570 |
| commits | 16,891 | 17,494 |
| `workday --scale 0.02 --duration 20s --fault kill`: host CPU | 47.1 s | 49.4 s |
| the same: host memory | 1.83 GiB | 2.23 GiB |

No build ended within that `workday`, on either side. With `--rate 500000 --duration 70s` nine did through live folders, all right. `survive` at the size of `build` struck 15 instances, and its six builds equalled qemu-user's. It was not run on the snapshot.
