# Pages that threads fight over: how the policy was tuned

[hot-pages-options.md](hot-pages-options.md) compares the designs. This is what went wrong on the way to the one that was kept. Figures are
from a quiet 8-core VM, one to three runs each, where a message takes about 160 µs.

**The conflict.** Ten writers of one page must cause at most 200 transfers a second, so an owner must keep it for over 5 ms. Two threads that
take turns must make 1,000 turns a second, so an owner must give it up at once. No fixed time does both. What tells them apart is whether
the owner is *using* the page: a hold lasts only while the page's bytes keep changing, as a checksum shows at doubling intervals.

| step | what was seen | change | then |
|---|---|---|---|
| 1 | With forced moves, the simulator hung on at least 25 of 64 seeds. A thread was given its page, moved before it ran, and asked again, for ever | It uses a page that it waited for before any move that is not required (7aa08df) | no hang in 200 seeds |
| 2 | Turns took 8 messages and not 4 | Read-ahead took "the pages before this one are here" for a stream, and stole the neighbours. Now a stream is a fault just where the last one's pages ended (8c0ddde) | 1,008 to 1,416 turns a second |
| 3 | `xz -T16` was no faster on 64 kernels than on one (38.4 s against 37.1) | Workers that had mapped their tables before they moved fetched them one page at a time, at random, and that counted as a fight. A thread that keeps faulting on pages new to its kernel now asks for aligned blocks, up to 256 (88c1280) | still gathered |
| 4 | They were gathered in the first 70 ms, while the main thread fed them | A fight needs 100 ms of waiting, and twice the time computed (b6599e2) | still gathered, later |
| 5 | A trace of faults showed why: all the workers' mutexes share one page. Each lock read it and then wrote it, two transfers | A kernel that wrote a page when it last had it asks for ownership at the first read, and unlearns that if no store follows (f0bfb09) | turns 1,600 to 3,300 a second, by placement; `xz -T7` 2.6 s against 7.9 on one kernel |
| 6 | One thread that came home stopped the whole process from spreading. xz's main thread always waits more than it computes | The truce covers the process only when its last far thread has come home (f0bfb09) | |
| 7 | The slowest of ten writers got none of its share. Latecomers needed four rounds to heat up, while the others held for 16 ms each | A grant says if several others wait, and the page is then as hot as can be at once (f0bfb09) | still none |
| 8 | That was the failed idea below | (339165a) | 0.895 of an equal share, 125 to 151 transfers a second, 93 to 99% of one kernel's adds, in three runs |

**The failed idea** (0220f23). A thread that needs two contended pages loses the first while it waits for the second. Keeping pins across
faults, for 4,000 instructions and in address order, seemed free of deadlock and sure to help. It did nothing for xz. It deadlocked, most likely because
a fetch of a mapping can turn into a wait for a page, out of order. And with that mended, a thread that left a barrier kept the barrier's
page pinned for the 120 ms that it queued for the hot one, so the ten started one after another. Pins now end at the next trap.

**Go's compiler** shares so much that no placement beats one kernel. It is gathered within a few tenths of a second. The balancer first
tried again after 2 s, and each try cost about one: 5.8 to 6.2 s against 4.4 on one kernel. With 10 s, and four times as long each time, it
took 3.5 to 4.6 s.

**Spinning.** A thread whose registers are the same at the end of two slices may be spinning, or may be adding to memory with an atomic
instruction that changes no register. So its stores are made to fault for 4,000 ticks. Only if there is none does it nap.

## The second round
On a quiet 32-core host, `xz -T16` was then only 1.58 times faster on 64 kernels than on one, with under three cores busy. The 8-core runs
with `-T7` had hidden that. A log of every move, and then of every wait, showed four things.

| what was seen | change |
|---|---|
| While the main thread feeds the workers it holds their page, so a new worker waits 100 ms before it has computed anything. It was gathered, and its tables were then on the wrong kernel for good | A few long waits are a fight only after 500 ms (b588e62; later 400, since ten adders then took 0.89 to 1.02 s to gather). That gave 6.5 times, warm |
| A kernel whose worker waited for a page reported no load, and was "known to be idle", so the next worker was put there too | Waiting for a page counts as load, and a thread prefers a kernel that its own has *not* heard from (bade7f9) |
| On a busy host every wait was a multiple of 3.1 ms: the gap that a leader leaves between windows when messages come from many sides. A page's hand-over needs two windows at its home | No gap while a commit's round trip is under 250 µs (bade7f9) |
| Ten unpinned adders were no longer gathered at all. Step 7 had made holds longer than the span in which fights were counted, and no test looked | A held page's fight is judged by the share of the clock spent waiting, and `threads_that_fight_come_together` tests it (bade7f9's parent) |

**The last of those undid the first.** xz's workers also spend most of the clock waiting, at times, so they were gathered again, and xz went
back to 1.6 times. That was seen here at once, and blamed on the overloaded host: a wrong guess that only a quiet run showed up. No threshold
on *waiting* tells the two apart. What does is what a thread does with the page once it has it: an adder writes it for the whole hold, and a
worker takes a lock and is done. The checksums of a hold know that already, so a long wait now counts only after such a hold (da2874a).
Alternately, three runs each: over 20 s before, and 9.8, 9.2 and 8.4 s after, against 61.4 on one kernel. Ten adders still gather in 0.7 to 0.8 s.

That is 6.3 to 7.3 times, and the bar of 8 is missed. The runs use 71 to 79 s of host CPU, so about 8 of the 16 workers are busy on average.
In the traces, taken on a loaded host, nearly all waiting was for five pages: three of the heap, with the workers' mutexes, and two of libc's data. Each hand-over passes
through their home twice. Sending a page straight from owner to owner came next: [hand-overs.md](hand-overs.md).

**Forced moves are dear for a thread that leaves its memory behind.** With `--least-moves 400` on 16 kernels, the one busy thread of Go's
compiler took all of the chip's moves, ran about 10,000 instructions between them, and had not finished in 200 s. With 4 a second it took
45 s and not 4, on a shared host, and its output was right. The setting is for load tests.

## The third round
With hand-overs, on a quiet 32-core host, xz took 7.75 s against 44.1 on one kernel (6b21d81): 5.7 times, and the bar is still missed, since one kernel had got faster too.
On 14 nearly quiet cores of another host, with the same page protocol, it took 3.8 and 4.1 s against 44.6 and 45.3, which is over 11 times. There it used 17 kernels, and on the first 15.
We do not know why the hosts differ.

Go's compiler was 1.56 times slower on 64 kernels than on one, and 1.28 on the other host. A trace showed the balancer parting its threads after the 10 s, and its heap
going away and coming back for 5 s. The truce now grows with the process's memory. That gave 1.13 on the other host, in one run.

The threads of one process are now judged together, and these truces are left only for processes that share a mapping: [spreading-threads.md](spreading-threads.md).
