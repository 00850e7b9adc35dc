# Watches, and other calls that need the whole chip

The Linux Test Project missed 163 tests that qemu-user passes. Most wanted calls that builds' own tests use: POSIX queues, inotify, extended attributes and leases.
A queue or an attribute has an obvious home. The others do not, and no ordinary `open`, `write` or `close` was to pay for them. Only one design of each was built,
so the alternatives below were weighed and not measured.

## Who tells a watcher
| option | why not |
|---|---|
| the home of the file, or the shard of the name | an open, a read and a close of a granted file never reach a home, and nor do the changes of a lent name. An inode does not know its directory, whose watchers want its events too |
| a mark in the granted attributes | every open file would have to hold a grant of its directory, and look at it in each write |
| **the kernel on which the call is made** | chosen. Every kernel has a copy of who watches what, and one flag says whether that is empty |

With the flag clear, a call tests it and does nothing else. With it set the quick paths are off, and a call on a file is wrapped. The price is that adding a
watch asks every kernel, and that one job's watch slows the calls of all.

Three races shaped the wrapping.
- A write that began before the watch may land after it. So the flag is tested at every step of a call, and the events are worked out after the call, from its state.
- One kernel makes a name and another removes it, and their events race. So changes of a watched name take turns at its directory's home, and keep the turn until they have reported.
  A call that found nothing watched takes no turn, and may yet remove a watched file that has just been renamed. So which file it was comes from the shard's answer.
- An open file may have been renamed. Its name is checked at each event, and searched for on all kernels if it is wrong.

A lease is a watch for opens. It is announced first and the opens are counted after, while an open looks for leases both before and after it is counted. So one of the two sees the other.

Nobody counts the readers of a file of the image or of a job's folder, which is what makes a build's opens free. A count at each kernel would have cost every open a map's entry, and left one behind for each file that moved.
So a write lease on such a file searches every kernel's open files and processes, and keeps looking as processes arrive (`fs/readers.go`). An exec breaks leases and tells of its open and read by itself, since the loader
opens files that no call names. A FIFO's capability says that it has a name, so the calls on other pipes still ask nobody.

A mapping of such a file holds no reference to it, or every fork and exit of a compiler would have to count its libraries. It only notes which open file it came from, and the search looks at those notes too.
One that is made while something is watched does hold a reference, so its close is told at the unmapping.

That left the mappings that were made before any watch, whose close was told with the last descriptor's. Giving each a reference when the first watch is added would have meant finding open files that no longer exist.
So the same search decides: where the close is watched, whatever goes, a descriptor or a mapping, looks for what is left of that open file. The kernel that named it serves all those searches and remembers what it has told,
since two processes that end at once both find nothing. With nothing watched, an unmapping tests one flag.

## `sysinfo`
It counted one kernel's memory, because every run of a compiler calls it. Asking all kernels each time would cost 512 messages a call on 256 kernels, and stop a compiler whenever one
of them is down. Figures that ride on messages would tax every message, and figures that are pushed would wake idle kernels. Now the last kernel surveys the others when it is asked, at
most every two seconds. Each kernel keeps the answer and renews it in the background, so in a steady build nobody waits. That gave old figures, and [k26](bugs/k26-old-bytes-and-old-figures.md) has replaced it.

## `kill(-1)`, and the search for a program's runners
Both asked each kernel once, and a process that forks, moves and ends can stay ahead of any number of such rounds. `kill(-1)` now holds up births everywhere first, as Linux's lock does.
The search, which must not stop forks, has every kernel watch for arrivals while it lasts.

The test of the search passed on the old code until a trace showed that its runner never moved: it had inherited an affinity of one CPU.

## A thread that reads the clock over and over
It saw the clock stand for a whole window and then jump: 200,000 readings spanned 0.17 ms. Now it ends the window at every 256th reading, and they span 180 to 200 ms, on a host with a load of 94 on 32 cores.
The first twenty steps above 2 ms were then 2 to 7 ms long. `clock_gettime04` allows 5. At a load of about 50 it passed in 0 runs of 20 before, in 3 of 32 with 256 readings, in 1 of 20 with 1,024, in 0 of 20 with 4,096
and in 6 of 12 with 64. We kept 256, since each fresh time is a commit, and a loop that times short work would pay for it. What was left was nearly always the first
step, from the time at which the window began: a reading late in a window was stale, so a loop of 12 million instructions that took 5 ms timed itself at 1.4 ms.
Now such a reading waits for a commit too, within a ration for each kernel ([time.md](../docs/time.md#reading-a-clock)). A ration for each thread would have no bound where there are many.
A loop like that test's, 20 times each in turn at a load of 70, passed 4 times before (16 failed at the first step), 14 times now (1), and 18 times under qemu-user. The rest are waits for a core of the host.

**Linux fails that test too when it is as crowded.** Here is the test itself, run 30 times each in turn on four cores. It allows ten times as much where it finds a virtual machine, and none of the three found one.

| runs that failed | the host's own Linux | qemu-user | a chip |
|---|--:|--:|--:|
| alone | 0 | 0 | 0 |
| beside 6 busy loops | 10 | 11 | 14 |
| beside 12 | 29 | 30 | 12 |
| the longest step, ms | 40 | 24 | 10 |

## AddressSanitizer
It has a shadow only for the first 256 GiB, and each kernel maps in an arena of its own far above that. Our guess was that only threads met this. But Debian 13's sanitizer also reserves 128 GiB
at its start, which went as high. A program that has claimed the end of the first arena, as a shadow does, now gets all its memory below 256 GiB.
