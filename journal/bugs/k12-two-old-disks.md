# k12: two disks that are put back to old copies can lose confirmed work

**How it shows.** Two of a kernel's three disks are put back, and the third lacks the last entries, because it trails by 200 ms or was down. Those entries are gone. If a peer knows of them the kernel halts (`TestLostHistoryHalts`), and otherwise nobody notices.
What the third disk has is not lost, since a recovery takes the greatest log. **Found by** a review of the documents' limits; `spec/recovery -variant two-bad` shows it.

**No fix is possible.** A kernel must go on while any one seat is down. So A and B must confirm a write that C never hears of. Put A and B back to just before it: every disk and every process of the chip is now just as in a history in which there was no such write,
and all that happened was a restart of A and B. In that history the chip must go on, so it does in this one. Nothing is left from which to restore the write, or to notice that there was one.

More seats only move the bound, since a write is confirmed on a majority and a majority may be put back. The promise is for one disk at a time, and the brief asks only for the crash of one instance.
