# Counting the instances' heaps

**The problem.** Only what the machines hold was counted against `--host-memory`, with a fixed part for the rest ([n293](bugs/n293-heaps-pass-the-hosts-memory.md)). Each instance that has led a kernel of 252 MiB keeps 45 to 55 MiB of Go's heap, and no fixed part is right for that.

The figures are the MiB that a host of 1,024 held while an instance was paused, in 12 take-overs of two such kernels.

| | the last seven | highest |
|---|---|---|
| before | 998 to 1,036 | 1,036 |
| each instance tells the size of its heap after each collection, and frees its garbage when it gives up a machine | 983 to 1,001, or 734 | 1,001 |
| and a sixteenth is allowed for spare frames, it collects twice, and only the excess goes to the disk | 919 to 957 | 957 |

With four guests of half the size the highest was 970. The parts of each row were not measured apart.

**Wrong guesses.** Freeing the garbage was expected to be enough. It takes an idle keeper only from 45 to 25 MiB, and a paused instance frees nothing. Counting was then expected to leave an eighth free, and left 23 MiB:
a machine of 252 MiB has 266 of frames, and the heap of the instance that loads grows after the decision.

The 734 showed an older flaw. A stand-in holds its whole weight before it loads, so if that was 10 MiB too much, all 252 went to the disk. Now what a core has there already is taken off.

**What is counted** is the lesser of what Go has not released and of the process's anonymous pages. The first alone includes the ballast, which is never touched, and the second the frames of an interpreted guest.
Pipes, sockets and tables are counted twice, in the heap and in their machine's weight. That errs towards the disk.

**Not tried.** `debug.SetMemoryLimit`: a limit below what is live makes the collector spin, and a kernel's tables have no small bound. Frames that are in use move to the disk since [ad5](bugs/ad5-host-passes-its-memory-after-a-loss.md), which also changed what is counted.

**Tests.** `TestAHostKeepsToItsMemoryThroughManyTakeOvers`, `TestFramesMakeWayForAllLivingProcesses`.
