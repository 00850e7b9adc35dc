# Charging for shared pages and for the kernel's work

## The problem
Eight threads that each stored to one page every five instructions were modelled at 33.5 ms, as with a page each. One core takes 267 ms.
The kernels gathered them, so they took no faults, and the model spread them for nothing. Pinned threads fared no better, since a wait for a held page was one round trip.
Calls, faults and forks took no time at all.

## Options
| option | why not, or why |
|---|---|
| keep gathered threads on one core in the model | threads are also together because they are young, or by the host's timing. It does nothing for pinned threads or for processes. Not built |
| only mark the job | gives no figure to act on. Not built |
| charge a transfer for each store | 160 million stores at 2 µs are 320 s. No kernel that holds hot pages does that. Not built |
| count pages that pass between threads on one kernel | right for a producer and a consumer. But threads there alternate every 2 million instructions, so the case has some 400, or 0.8 ms. Kept, as a floor |
| sample how often each thread uses each page, and slow down those that run together | does not depend on placement. Kept |

Both use misses of the TLB, so generated code is not changed. A window is 512 instructions. The kernels' own pin of 4,000 would have made one store in 4,000 instructions a full claim on its page, however fast the chip's links.

## Results
Four workers of 40 ms each, with a transfer of 2 µs (test/testdata/costly.c), in ms:

| | by arithmetic | modelled |
|---|---|---|
| a page each, or only readers | 40.8 | 41.0 |
| one page: threads, pinned threads, processes | 160 | 160.7, 161.2, 161.3 |
| one writer and three readers | 80 | 81.0 |
| one shared store in 20,000 instructions | 44.8 | 45.2 |
| 5,000 pages written by one and then read by another | 20.4 | 20.6 |
| a mutex that is held always, half of the time, a fortieth | 160, 80, 42.8 | 160.1, 83.9, 45.4 |

The case itself gives 267.6 ms, and 33.5 with a page each. The arithmetic is the model's own rules, so this shows that they are applied, and not that a chip would agree. The default costs are guesses.

## What went wrong
- The record of a thread's sharing was wiped at each round of lockstep, and the case gave 33 to 100 ms.
- A fight that ends halfway was 5.6% too long, since a footprint of eight bursts spanned a quarter of the thread's life. With four bursts and half the gap it is within 5%.
- Each burst empties the TLB. Four threads that write 32 MiB at random took 9.7 s on the host, for 1.1 before. A gap that grows with the pages seen: 5.0 s.
- "A lock that is held briefly is always free" hid a second false report: eight threads that did all their work in holds of 40,000 instructions were modelled at 9.7 ms for 53.4.
  On one kernel they meet only when the holder is preempted, so calls cannot show the share. glibc's mutex holds its owner's id, so each window now looks at that: 53.2 ms.
  Other locks have no such field. A wait for a long hold of one is kept as a guess, which marks the time as unsound if it matters. A spin lock shows only as its page.
- A wait that stores, as in `while (atomic_exchange(&lock, 1))`, gets no nap, so its turns passed for work: 297, 302 and 72 ms with no mark, for 160, 80 and 44. A window now counts as spinning
  if its registers are those of an earlier one of its burst, and a stretch with a third of such windows is doubted. All 16 such runs were then marked, and no run with a mutex.
  To measure the holds instead would need the lock's owner, which a spin lock does not record.

## Other figures that were false
- The row of page faults counted only those that needed another kernel as made.
- Time by program followed the run's placement, so on mixed cores `compare` showed chance as a change. A program that was started through `/proc/self/exe` was called `exe`.
- A page of a program that could no longer be read was said to be heap.
