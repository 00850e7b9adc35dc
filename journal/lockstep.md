# A job that is modelled runs in lockstep

## The problem
The report called cargo's modelled time unsound, and three runs gave 14.0, 14.3 and 18.8 s ([modelled-time.md](modelled-time.md)). Below, cargo builds `regex-automata` and `serde_json`
on 16 kernels, which is 237 billion instructions. The host had 32 processors and a load of 40 to 60.

| modelled seconds | on all processors | on 2 | verdict |
|---|---|---|---|
| before | 17.25 | 17.75 | unsound: 11 to 12 s without the order of the futexes |
| a better reading of the events | 16.54 | 18.61 | sound, and wrongly |
| **that, and lockstep** | 16.32 | 16.77 | sound |

## A better reading was not enough
Most waits on a futex were for `malloc`'s lock, between LLVM's threads. Each tied two threads to the host's pace. Such a wait is now dropped when the word has behaved as a lock that is held briefly.

The others are hand-overs, and leaving them out, as the test of soundness did, lets every worker start at once. That is no bound worth having. What the host can really change is the order in which cargo, or rustc's coordinator,
hears of things. So the test now lets a thread that only hands work out take its turns in any order, and a reader of a file waits for whoever made it.

**A wrong guess:** that this was all. Two runs were then 12% apart, and each passed the test. In the slower, one rustc had started its first four workers one at a time. Another rustc's sixteen threads were gathered on one
kernel, so they lasted six times too long, and held all the jobserver's tokens meanwhile. In the model they had ended seconds before. The job had done something else, and no reading of its calls can undo that.

## Rounds
So the run itself must keep to the order that the chip would have. It is the usual quantum of parallel simulators, with three differences.
- The quantum is a thread's, not a core's. Where the kernels put threads follows the host, and must not decide anything.
- It is 1/256 of the job so far, between 4 and 64 million instructions. A thread that wakes gets a whole one, so the order can be out by that much at each hand-over, and a fixed one is either too coarse for a short job or too dear for a long one.
- A thread that has just asked another kernel something holds the round up, but for no more than 10 ms at a time. The kernel cannot tell a remote `open` from a read of an empty pipe.

All threads get the same quantum, so on a chip with fast and slow cores the order is not quite the chip's. But it is not the host's. Threads that wait for a round count in their kernel's load, or it would be sent every new process.

## Since
| modelled seconds, all sound | whole host | a quarter of it |
|---|---|---|
| cargo building all of ripgrep on 16 kernels: 571 billion instructions; 32 processors, and 8 | 32.60 | 32.59 |
| `build` on 256 kernels; 16 processors, and 4 | 3.68 | 3.68 |

`build` on 16 kernels takes 14.5 s. No host was idle: the load was 55 to 75 on 32 processors. `rookery bench modelled` and `modelled-cargo` repeat these.

With limits on memory in place, `modelled-cargo` gave 32.3 s on an idle host of 32 cores and 31.0 s on 8 of them, which is 4% less. At a load of 100 it gave 32.5 s on 16 cores and 32.3 s on 4. All four were sound.

The test of soundness still cannot see that a job did something else. That can come in only where lockstep is loose: at a round that gave up on a thread, and along a chain of processes that each end within a quantum.

Not built: a clock for each thread that rides on every pipe, futex and signal. It would order chains of short processes too, which now get on faster than a long one beside them.
