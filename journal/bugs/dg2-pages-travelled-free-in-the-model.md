# Pages travelled free in the model

The manual charges `page_transfer` for each move, and gives no credit for prefetching. The model charged one for each fault that waited. The kernels send runs of pages ahead, so a reader of 5,000 pages paid for about 60, and a thread that hopped with 1 MiB paid for none.

| option | verdict |
|---|---|
| Turn prefetching off for modelled jobs | Each short cut would need a switch, and a process that moves whole has no fault to charge |
| Charge each page that arrives | Charges wrong guesses, and the kernel does not know for which thread |
| Watch the TLB's misses, as for hand-offs | Closes the core's window on memory for every modelled job, and misses what calls copy |
| Mark a page where it is installed, and have its first use fault | Chosen. All roads end in five places, and both instructions and calls go through `Accessor.need` |

Ownership that comes ahead with no bytes has a second mark, which only a store takes away.

The first guess was that this was all. The test with unpinned threads then gave 6 transfers for 2,000: on one kernel, hand-offs knew nothing of pages that were written before the first thread was made, or by a call. The first `clone` now lists the pages that have been written, and calls tell of those that they copy.

| road, in `TestAPageCostsATransferByEveryRoad` | moves | charged |
|---|--:|--:|
| a thread reads, writes, or passes to a call what another wrote | 2,000 | 2,016 |
| the same, unpinned | 2,000 | 2,014 to 2,028 |
| the first thread then takes them back | 4,000 | 4,016 |
| a child of `fork` reads private or shared pages | 2,000 | 2,004 |
| 20 hops with 256 pages, alone or beside another thread | 5,120 | 5,153 |

## Moves that the kernels chose
To charge the pages that follow those would put the host's timing into the time by which chips are compared. So as many as the thread had made are charged only with threads where they ran. A process that is free to move, and uses more than that, is charged under the doubt `placement`: on its parent's kernel it would have paid nothing.

## Not charged
Code that comes ahead, since the core takes a program whole. The pages of a file that `read` copies from, which cost the call's round trip and the copy.
