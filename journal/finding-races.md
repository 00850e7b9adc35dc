# Finding races

**The problem.** GCC's test of atomics, with its atomic instructions made plain, failed 20 times of 20 under qemu-user and never here. Threads that share memory are gathered on one kernel. There they switched
after two million instructions, and only at a backward branch, an indirect jump or a trap, so never between a load and its store. A racy program also gave another result in every run, though each kernel is deterministic: its log has when pages came and windows ended.

Figures are from 3 cores of a host whose load was 80 to 150, so times are rough, and qemu-user had less real parallelism than on a quiet one. The guests are `internal/kernel/testdata/seeded.c` and `litmus.c`.

## Ending a turn anywhere
| option | verdict |
|---|---|
| Stopping places at every access, in the translator | Every job would pay, and every translation change. Not built |
| Page protection, to find shared pages | A fault for each switch, and it still stops only at the first access. Not built |
| **Translated code to a stopping place, and then up to 64 instructions by a stepper** | Chosen. The interpreter's loop and the translator are untouched: `riscv/step.go` calls the same `execute` |

A turn's steps are taken whatever the kernel's budget. So no window can end between an LR and its SC, and reservations need no saving.

## By default, under `riscv64`
A thread with a rival in the queue hands it the rest of its slice. To requeue it instead would give the job 32 instructions for each slice of another job's.
Turns are paid from a leaky bucket: they begin below 32 instructions and double after each 32, so a thread makes some 450 switches before it settles at one in 260,000. Time alone on the core fills the bucket again.
- Turns that grow with the time since a thread woke were rejected on paper: a program that sleeps on a mutex every 2,000 instructions would pay 30 switches each time.
- The first bucket earned a turn in 65,000 instructions. Six threads that compute on three kernels took 1.19 to 1.25 times as long as before. With one in 260,000 they took 1.02, 1.05 and 1.24 times as long.
- New threads are not held in the nursery. With two short threads, the first would end before the second began.
- `run` and `exec` do not jostle, so builds and the typical day pay two tests of a flag for each run of the core.

These were counted before the guests had a barrier at their start. With it, qemu-user finds far more, and the manual has those figures.

| runs of 20 that found it | qemu-user 7.2 | before | now | `--chaos` | and `rvwmo` |
|---|---|---|---|---|---|
| increment, 10,000 rounds | 3 | 0 | 20 | 20 | |
| with `sched_yield`, as GCC's test has | 19 | 0 | 20 | 20 | |
| between processes | 0 | 0 | 20 | 20 | |
| test and then set, 10,000 | 5 | 0 | 20 | 20 | |
| increment, 100 | 0 | 0 | 1 | 5 | |
| Peterson, 10,000 | 3 | 0 | | 0 | 20 |
| Peterson, 100 | 0 | 0 | | | 15 |

A guest in the manner of GCC's `c11-atomic-exec-4.c`, with `lr`, `sc` and `amoadd` made plain, failed 10 of 10 by default and with seeds, and never when left whole. GCC's own file was not run.

## One seed, one run
| option | verdict |
|---|---|
| Record the kernels' logs, and replay them | The failure repeats, but gdb cannot stop it, the record is large, and a harness must keep it. Not built |
| Seed only the turns | A page that comes late lets another thread run first. Not built |
| **A director: one kernel, one thread at a time, nothing runs while any thread waits for the chip** | Chosen (`proc/director.go`) |

- **Sleep or work?** The director must tell a thread that waits for another from one that waits for the chip. A timeout would fail through a take-over. To take every interruptible wait for a sleep is wrong for folders and output. So a dozen waits say what they await, and a probe follows those that other kernels serve.
  A wait that says nothing is given 20 s, and then the user is told.
- **Clocks.** Deadlines are compared in ten places, some on other kernels. None was changed: the call is given no deadline, the director interrupts it at the job's time, and it begins again with one that has passed. Timers and timerfds read the job's timeline.
  Sleeps take real time while all sleep, or a wait for the network would time out at once.
- **Files' times** were first left real, so a right test found its new file six years old, and was told how to repeat that. `stat` now maps a time within the job to the job's clock at that call, and `utimensat` maps it back, or `cp -p` would date a file of the host's in 2033.
- **Restarts** for the kernel's own reasons would count the `ecall` twice, so the call begins again without it.
- **gdb.** A halt interrupts calls, and a futex's sleeper would lose its place, so under a seed it does not. gdb steps one thread by a breakpoint at the next instruction, so that is taken before a turn ends.
- **No dice are thrown while one thread can run,** and the clock is rounded up at the first `clone`. So a longer path or another variable changes nothing. For the same reason such a job gets no terminal: glibc would buffer its output otherwise.
- **The first estimate of a switch was wrong:** 3,000 instructions' time, where it is about 12,000 with the caches that it empties. Six threads took 5.0 to 6.0 s where qemu-user used 1.2 to 1.8 s of CPU. Now they take 2.9 to 4.7 s, and 2.9 to 6.5 with RVWMO.
  To charge for the switches that a job makes itself, by calls, left a program that yields with no budget for good.

Each Linux case of twelve files of `guest/tests`, 266 in all, was run twice with one seed, and the counts of instructions compared. One differed, and said why: it sleeps on a CPU clock.
That found two hangs, both mended: a tracee that stops within `clone` passed for one at work, and the naps of a thread that spins on shared memory stood the job's clock still. One case times a cork, which is by the real clock.

## RVWMO
| option | verdict |
|---|---|
| Store buffers | No stale loads, so a reader's missing fence never shows. A buffered store can fault when it drains, land on a signal's frame, or outlive `munmap`, against promise 2. Not built |
| Promises, as in Promising-RISC-V | Gives load buffering too, but must run ahead and roll back. Not built |
| **Write through, and remember what each word had** | Chosen (`riscv/rvwmo`). To forget is a fence, so the kernel need know nothing |

- A store that overtakes another showed in under one round of a hundred, since a fence mostly follows within a few instructions. Now it may end the turn: 6 to 12 of 400.
- A full fence first put later loads at the present. It need only put them after the thread's own earlier accesses.
- GCC 12 makes every acquire a full fence, which hid stale loads in the first harness.
- **A real bug was found on the first day,** by a tester who had not written this: with Debian 12's cross C library, a counter under `pthread_rwlock_wrlock` loses updates. GCC 12 compiles a releasing compare-and-swap with no fence. With GCC 14's library it is right.

**The public litmus tests** (github.com/litmus-tests/litmus-tests-riscv, at 08728ed) are not in this project. To compare with herd's verdicts there:

    rookery up --state chip --kernels 16 --durability crash
    ROOKERY_STATE=chip journal/experiments/litmus/compare.py rookery path/to/litmus-tests-riscv work

Of 6,833 tests, in 400 rounds each, none gave a forbidden state. 54,339 of 76,656 allowed states appeared, and all of them in 2,963 tests. It was 51,870 before an SC could fail for no reason. 39 tests need more than the script can do. SB, MP, S, R and 2+2W show their weak states, and LB does not.
`PPOCA` is left out: its verdict is of another version, in which a load of the hart's own store can give 0. The mixed-size tests have no verdicts of herd's, and were not run.
`lw.aq` and `sw.rl` are run as atomic operations, which order more. The states that never appear need load buffering, or an atomic operation out of order, or are too rare for 400 rounds.
