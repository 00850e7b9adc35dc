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
| the print, which waits for the folder's server | 1 |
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

With all of the above, ninja stayed at the gateway and had started its 128 compilers after 4 s. **Yet the first object came after 50 s.** So the guess that ninja's own trips made it late was wrong, at least for a ninja at the gateway.
The machines were idle, and every compiler stood for 19 s in the open of its source, and for 19 more in that of its first header. Each host's store got one tiny list of files about every second.

The first fetch brings a directory's other files with it. But the other compilers' questions were already on their way, and the server secured each answer again, since the chip may have given up a file that was secured earlier.
That takes two rounds of all hosts, which wait for the slowest disk for up to a second. Only questions that came in a row shared a round, and opens came between them. On a rack of 4 hosts it had hidden among the waits for cores.

**The rule:** what was secured under the present hold is not secured again, and the messages that have come are handled before a hold is cut. The first object then came after 16.8 s, twice. Unlike the run before, those two began after a `sync` of each machine, which may have helped too.

A shorter wait for late hosts was not tried. A host that is late fetches each file when a kernel first wants it.
