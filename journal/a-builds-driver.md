# A build's driver, and its first object

## The problem
One LLVM tree under ninja gained nothing from 4 hosts to 16, and its first object came after 54 to 90 s ([sixteen-hosts.md](sixteen-hosts.md#one-tree-does-not-scale)). There ninja had run on another kernel than its folder's gateway.

## Where its waits are
[A throwaway overlay](experiments/driver/trace) writes a line for each call that waits, with the requests that it makes. The chip is `test/hosts/rack`: 4 hosts, 32 kernels, 1 ms a crossing, on four cores of a crowded machine. A trip took 20 to 50 ms, so trust the counts. Each is of one run.

**Before the first compiler,** by `ninja -n` for the 1,078 objects of `bench tree`, on a new chip:

| calls that wait, in a row | at the gateway | on another kernel |
|---|--:|--:|
| for the host's listing of a directory, or its bytes | 121 | among the next row's |
| a lookup | 0 | 310 |
| the attributes of one source file | 0 | 1,018 |
| seconds | 13 | 47 |

- **The third row was a fault.** A `stat` from afar is granted its file's 128 neighbours. But if a job's stdout or stderr is a file of the host's, each use of a name first asks for the file's number, to see whether it is that file. That request brought no neighbours, and the `stat` then needed none of its own. It showed only once a kernel had dropped its grants, of which it keeps 4,096.
- **The rule for streaks could not draw it back.** That wants 256 calls and one more for each page, which for ninja's 13 MB is 3,700. And it wants an idle kernel.
- **Forced moves take it away.** With `--least-moves`, ninja and make left the gateway in 5 runs of 5, while they were still small. That may be why it was elsewhere on the real hosts, whose flags were not kept. A job that is detached, or is the third with a folder, starts elsewhere too.
- Then ninja starts all of its `-j` before it looks at one that has ended. From afar each start waits for a `stat` of a directory, and for the `close` and the `stat` of its lock.

**For each object,** of 102 small ones at `-j32`, with ninja at the gateway:

| | calls that wait for a message |
|---|--:|
| `clone3`, `pipe2`, `close`, and the `read` of the pipe | 0 |
| `wait4` | 0.01 |
| the print | 1 |
| the write of the log, which waits for that print | 1 |
| the object and its depfile | 4 |

So **spawning, pipes and waiting cost no trip,** which was a wrong guess. The pipe stays with ninja, the child is placed after `vfork` has returned, and a child's end is reported before ninja asks.
Only a ninja that has no backlog waits in `wait4`, for one trip, since the pipe closes before the child's end is reported. It then also asks the host to hold its lock again. Neither bounds a build, since both go away once ninja falls behind. They were left.
But **31 of the 102 compilers ran on the gateway.** While ninja waited for the host, or in `ppoll`, its kernel seemed idle. A gateway kept programs away only if 24 kernels had flushed within a second, which compilers of LLVM never do.

## The rules (`sched/driver.go`)
| rule | by itself |
|---|---|
| A *driver* is a process in a folder with a crowd of children: 24, or 8 on one host that has kernels to spare. For 3 s from each child that it starts at the gateway, that keeps programs away, and neither the balancer nor forced moves take the driver | With the next, 0 of 102 compilers there for 31 |
| A parent at the gateway that waits for a name, or in a write, has more to do. So its first children leave too | |
| A process goes to an idle gateway after 32 calls on names that waited for it, or one for each 64 pages if that is more. Opens do not count, since compilers make hundreds | ninja left after 55 lookups, and 110 calls waited in all for 1,330 |
| A driver needs no 32, and a gateway takes it beside two threads, unless it has a driver | |
| A request for attributes alone brings the neighbours too | 40 `stat`s send 1 message for 40 |

**What went wrong on the way.**
- A driver that was drawn after it had begun its logs was slower than before: those stay on the kernel that made them, and it then made 5 trips more for each object. So no process is drawn from a kernel on which a file that was made there is open.
  That first counted ninja's lock, which is only kept between its opens. Without it, 102 objects from another anchor took 22 s for 40.
- A process that leaves its job's anchor pays a trip for each print. `find` on a terminal would lose by that, so reads and writes count against the calls on names, except for a driver.
- Counting a driver's kernel as busy wherever it is was not built: 120 makes of `build --at-once 12` would take half of the chip. Only a gateway is kept, and for one driver.

With forced moves, `cmake --build`, alone and under a shell, and `make` came back to the gateway in each of five runs, one of them through restarts of both kernels. 0 to 2 of their 68 compilers ran there.
`bench build --quick --scale 0.2` on 32 kernels made 13,598 and 12,432 messages, for 13,123 and 12,319, and 160 moves for 125 to 140. Its times followed the machine's load.

## The question for real machines
Four cores cannot run 128 compilers, and a rack's trips are those of its crowded cores. **On 16 real hosts against 4, how many of LLVM's objects are made in a second, and when does the first come, with c3ad71be and with today's code?**
That needs 16 machines of 8 cores, four of which also make the smaller chip.

## On real machines the first object had another cause
They were 16 virtual machines of 8 EPYC cores, at least 2 ms apart, with 16 kernels each and default settings. [`join` and `build`](experiments/driver) ran the 1,078 objects at `-j128`, each time on a new chip and a new copy of the tree.

With all of the above, ninja stayed at the gateway and had started its 128 compilers after 5 s. **Yet the first object came after 50 s.** So the guess that ninja's own trips made it late was wrong, at least for a ninja at the gateway.
The machines were idle, and every compiler stood for 19 s in the open of its source, and for 19 more in that of its first header. Each host's store got one tiny list of files about every second.

The first fetch brings a directory's other files with it. But the other compilers' questions were already on their way, and the server secured each answer again, since the chip may have given up a file that was secured earlier.
That takes two rounds of all hosts, which wait for the slowest disk for up to a second. Only questions that came in a row shared a round, and opens came between them. On a rack of 4 hosts it had hidden among the waits for cores.

**The rule:** what was secured under the present hold is not secured again, and the messages that have come are handled before a hold is cut. The first object then came after 15.5 to 16.8 s, in three runs. Unlike the run before, those began after a `sync` of each machine, which may have helped too.

A shorter wait for late hosts was not tried. A host that is late fetches each file when a kernel first wants it.

## 16 hosts against 4
Today's code is be68f93f, which also has the gateway's pickups, posted unlinks and earlier prints, so the rate is their gain too. The four small chips ran side by side on the same machines, at `-j32`. Each row is one run, and the times are seconds from the command's start. It all took 76 core-hours.

| | the first object | the 250th | half | 90% | the last | objects a second, 50th to 1,000th | cores of 8: user; system; idle; stolen | take-overs |
|---|--:|--:|--:|--:|--:|--:|---|--:|
| 16 hosts, c3ad71be, stopped at the 294th | 32 | 219 | | | | 1.85, until then | 1.3; 0.8; 5.1; 0.9 | 18 |
| 16 hosts, before the last rule, traced, stopped at the 749th | 50 | 128 | | | | 4.2, until then | 3.6; 1.6; 2.2; 0.6 | 16 |
| **16 hosts, today** | 16.8 | 66 | 126 | 191 | 250 | **5.75** | 4.0; 1.6; 2.0; 0.4 | 0 |
| **again** | 15.5 | 73 | 140 | 219 | 392 | **4.90** | 3.9; 1.6; 2.1; 0.4 | 12 |
| 4 hosts, c3ad71be | 4.3 | 122 | 303 | 481 | 507 | 2.07 | 5.3; 1.6; 1.0; 0.1 | 0 |
| other machines | 10.2 | 151 | 366 | 590 | 632 | 1.70 | 4.9; 1.5; 1.2; 0.4 | 0 |
| 4 hosts, today | 3.8 | 126 | 308 | 488 | 509 | 2.05 | 5.1; 1.6; 0.8; 0.5 | 3 |
| other machines | 8.6 | 165 | 408 | 650 | 684 | 1.55 | 5.3; 1.7; 0.7; 0.3 | 32 |

Every object that two runs made was the same in both, and 12 were compared with qemu-user's. No fault was made, and the take-overs' reasons were not kept.

- **By the rate, 16 hosts give 3.0 times what 4 do,** by the means, and 2.4 to 3.7 by single runs. For c3ad71be that is 0.9 again. The limit is 4, or 7.2 objects a second.
- **By the whole time it is only 1.9,** or 1.3 to 2.7. Both runs ended with `SLPVectorizer.cpp` alone, for 42 and 138 s. It is the 643rd that ninja starts, and in the second run the only busy machine was losing 1.3 cores to other tenants. A running compiler of that size is not moved.
- **The first object takes 15.5 to 17 s, for an aim of 15.** In a short traced run the first compilers began after 6.6 s, and then waited about 8 s for the first copies of their sources and headers to reach all hosts.
- Four hosts gain nothing, since their cores were the limit before.

**What stands in the way is still ninja.** A quarter of the cores are idle. In the longer traced run, which made 3.9 objects a second then, ninja hardly ever waited in `ppoll`:

| ms for each object, from 50 to 240 s | |
|---|--:|
| the write of its log, which waits until the client has written the line just printed | 101 |
| the `unlink` of the depfile, which waits for the host | 57 |
| the print | 49 |
| the open of its lock, or of a depfile | 17 |
| the read of a depfile that was not picked up | 11 |
| `clone3`, the pipe and `wait4` | 2 |

The first three keep promises of order, and each is one or two trips of 50 ms between machines that are full of compilers. For the cores to be the limit they would have to take 140 ms together.
