# Where a new process goes

**The problem.** The design places a process at `exec`, on an idle kernel. But most `exec`s in a build are by a parent that then only
waits: `gcc` for `cc1`, `sh` for each test of `configure`. Moving that child costs three commits, cold caches of names and code, and more
commits to report its end. Yet at the `exec` nobody can tell such a parent from `make`, which has more to do: both are blocked in `vfork`.

**The choice.** Ask a moment later. `exec` always finishes where it is called, which is cheap, since it only makes mappings and two or
three pages. The parent runs first. If, when the child's turn comes, any other thread wants the core, the child moves as a whole process,
by the same hand-off as any other. If not, this kernel *is* an idle kernel, and the warmest one. New threads follow the same rule.

A search goes to the kernel that seems best, from the loads that ride on messages. One that turns out to be busy passes it on, so a wrong
guess costs one hop and not two. The answer brings back what was seen on the way.

**A wrong guess.** A child takes half of its parent's slice, so that a fork bomb gains no time. A shell in a loop so soon had none left,
went to the back of the queue after each `vfork`, and looked busy: its children were moved away one after another. A `vfork`'s parent now
gets an eighth of a slice back (`proc/clone.go`).

| `spawn`, 8 kernels | processes a second |
|---|---|
| before, on the shared 32-core host at a load of 80 | 366 |
| after, on a quiet 8-core VM, two runs | 3,567 and 4,437 |

The two machines differ, so this overstates the gain. The rule itself
works: a whole `build`, with its 334 compiles and four runs of `configure`, made 639 migrations even before it.

## The last uneven pair
256 busy processes forked on one of 64 kernels must be even within two seconds. On real instances they were nearly even in a few seconds
and then crawled, but that host was too loaded to tell why. The simulator could (`kernel/balance_test.go`): all that is left at the end
is one kernel with five and one with three, and the first had to find the second by chance. It also preferred kernels that it knew nothing
recent about to one that it knew to have three, and that one refused it anyway, because a search's first hops took only idle kernels.

| | simulated seconds until even |
|---|---|
| as it was, four seeds | 0.6, 1.9, 3.3, 7.5 |
| a fresh report of room outranks an old report, and a crowded kernel is not choosy | 0.5, 0.7, 1.1, 3.5 |
| and every kernel that a search passes through notes what it has seen, ten seeds | 0.3 to 0.6 |

The last costs no message: the other 62 kernels were searching all along, and only told themselves. Each run made 293 to 342 moves, where
252 would do, and none in the second after.

## A trial before the move
On a kernel with other work every new program was sent away, and most of `day`'s end after 7,500 instructions. A whole episode of fork, exec,
exit and wait costs 95 µs where it starts (`experiments/episodes`, on a shared host). Sending the child away adds a search of two messages or
more, the hand-off, and the news of its end, and the parent waits for them all. So a new program first runs for 32,768 ticks, which costs
less than the move would, and is placed only if it is still there. That is the usual answer to renting or buying: at worst it pays for both.

Giving every program a trial made `build` a fifth slower: 12.7 and 12.1 s against 10.1 and 10.3, with 13% more CPU. A dynamically linked program cannot
even be loaded in that time, so now only static ones have a trial (1af2a98), and `build` took 8.37 s against 9.00 for the code before all this. A change to the
balancer (788b6be) came in between, so we do not know for certain which mended it.

## Moves at a forced rate
`day` asks the balancer for 5,000 moves a second. Each was an ordinary search, and that was wrong in two ways.

- **It could not keep the rate.** A search prefers fast cores, so the processes collected there, and the other kernels had nothing left to move.
  In the simulator, with two fast cores of eight, 245 moves were made where 480 were due (`TestForcedMovesKeepTheirRate`).
- **It was three messages**, and by the time that the offer came the thread had usually gone back to sleep.

Now each kernel has one partner for three quarters of a second, chosen from the clock so that each is the partner of exactly one. It reserves
room there once, and each move is then just the hand-off (`sched/churn.go`).

That was too eager at first. A kernel that had had nothing to move was in arrears, and passed a thread on at its first call. So when few threads were left running
they got nothing done, and `day`'s flat-out phase fell from about 830,000 changes a second to 580,000, with cores idle. A thread now stays for a quarter of the gap between
two moves. A process of one thread and more than 4 MiB is passed over: a compiler that was moved 771 times took ten times as long. At ec15fc1, before these two
rules, `day` had 5,500 moves a second at 1,000,000 changes a second and below.

That message was 55 KB for one of `day`'s processes, nearly all of it zeros or unchanged parts of the program's data, and it was copied four
times before compression made 7.5 KB of it. Pages now go as the 64-byte lines in which they differ from what lies beneath them
(`vm/parcel.go`): 13 KB, and 4.5 KB compressed. A process that hops between two of three kernels on demand, with its three commits, took
1,160 µs of CPU a hop before this and 460 µs after, on a shared host; cheaper commits, made at the same time, are part of that. About 170 µs of
the 460 is kernel code. A forced move has that and one commit, which it shares with whatever else arrives.

## A process that only calls one other kernel
`head -c 100000 file | while read line; ...` took 1 s under qemu-user, and 40 s or more here. A pipe stays where it was made, the reader is
placed elsewhere as any child of a pipeline is, and a shell reads a byte at a time: a round trip for each. `ls -l` of 30,000 files that
were made on another kernel was as bad. Reading ahead would be wrong, since the shell leaves the rest for its children. So the process
goes to the object (`sched/streak.go`): after 256 calls in close succession to one kernel, and one more for each page that it has, it asks
that kernel for room. Only an idle kernel gives it, so processes that share a log cannot pile up at its home.

| 16 kernels, on a host shared at a load of 70 or more | bash's loop between two pipes, four runs | migrations |
|---|---|--:|
| as it was | 39 to 47 s | 8 |
| drawn to the callee | 12 to 20 s | 853 |
| and only if most of its reads and writes go there | 18 to 22 s | 848 |
| drawn, and left there for a second | 1 s or less | 12 |

The third row was a wrong guess: that it went to and fro between two pipes. Both had one home, and the balancer sent it away each time that it had woken
`wc`. `ls -l` went from 10 s to 1. `build --quick` on 32 kernels, both versions side by side, took 90.5 s before and 88.9 after, with 969 and 1,001 migrations.

It does nothing for calls that go to many kernels in turn, such as `rm` of files in a directory that has been spread.

## A script that wandered
libpng's `configure` is serial, and took 1.5 times as long on 32 kernels as on one. It made only about 50 moves, so the first guess, that its pipelines' stages were sent away, was a small part.
A log of each move showed that the *shell* moved 13 times, after which all of its files were a round trip away.

| 32 kernels, `crash`, each row on top of the last, one or two runs | moves | messages |
|---|--:|--:|
| as it was | 47, 49, 51 | 9,200 to 10,600 |
| a program whose last run was brief has a trial of 4 million ticks | 36, 38 | 10,000, 10,400 |
| the balancer waits for 8 million ticks of crowding without a break | 10 | 9,000 |
| after an `exec` that had to wait, too, the parent goes first | 11, 13 | 2,250, 2,350 |
| pinned with `taskset` | 0 | 1,770 |

- **Brief programs.** A trial for every dynamic program had made `build` a fifth slower (above). Our reading is that gcc's driver then stays with `make`, and makes its temporary files a round trip away from its `cc1`.
  So a program is judged with its children's time, by the report that its parent gets anyway. On gzip's `configure` this alone halved the messages, from 71,900 to 38,800.
- **The balancer** took a process of under 1 MiB whenever two others were waiting, and its measure of crowding was reset only when a slice ended with nobody waiting. In a script few slices end.
- **The order of waking.** An `exec` that waited for a lookup put the child in the queue before its `vfork` released the parent. So the parent looked busy, and the script's own shell was sent away at its start.

A `build` at scale 0.3 on 64 kernels made 212 and 239 moves for 277, and 18,900 and 20,300 messages for 25,600 and 26,700. The host was too busy for its times to count.

**Beside the day,** every kernel has some of the day's threads in its queue at the start of a window. By the code, they made each new program of a build leave its kernel, and each other kernel refuse it.
Threads of other jobs that have lately slept on a timer now count for neither. That was not measured by itself.

Not built: dropping a move when the queue has emptied by the time that room is found. The last child of `make -j` would then share its kernel.
