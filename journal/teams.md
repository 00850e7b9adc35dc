# Which threads leave, when, and for where

## The problem
After [spreading-threads.md](spreading-threads.md), a ThinLTO link took about as long on 64 kernels as on one, and a short `xz` hardly spread. We traced every wait, move and review of the score.
The link had spread to all 64 kernels of an 8-core host, where a fault took 10 to 50 ms. It then stood still for a few seconds, was gathered, and ran its last 25 s on one kernel with 64 threads.
**To gather wrongly costs a factor of four or more. To go on wrongly costs what the credit allows.** Nearly every step below is about that difference.

Figures are single runs on an 8-core VM, with 64 kernels and durability `instance`, unless said. That machine drifted by up to half within the hour, so trust the counts. The link is 125 thousand
million instructions, and took 52 and 55 s on one kernel. "Short xz" is `-T8` on 8 MiB, which takes about 5 s when it is gathered.

## What was tried, in order
| design | what was seen |
|---|---|
| As it was | The link: 47.8 s, gathered after 18 |
| **A thread leaves only after a slice with few calls,** and a trial may lose only 8 ms (28ac69f) | lld, mold and git were level with one kernel. But in that slice xz clears its tables, which must then follow it. Two of three runs of `xz -T16` failed their trials, and took 22 and 27 s for 5 |
| A thread that fights goes home by itself, and the eldest leaves first (d102e5d) | The link: 50.6 s and 555 moves. The eldest has the most to take along, and readers of a hot page went home for what its writers did |
| **New threads wait, unstarted, for a pass;** only a thread's own writes and calls count against it; moves are weighed against the pages that it has filled | The link: 23.4 s and 122 moves, with [elision](false-sharing.md). Short xz: about 1 s, but one run in five was gathered in its first 100 ms |
| Grace for each thread that is away (a5acae9) | Short xz was never gathered in 8 runs. But `git status` took 0.29 s for 0.21, and `git grep` 1.9 for 1.0: their trials now lasted |
| **The first thread of a batch stays, as a scout** | `git status` sends no thread away. It is the first design's evidence, at the second's price |
| A process that has gained much need only keep up, and has grace for what its threads have computed elsewhere (9262b6e) | On 32 cores the link had kept 18 kernels busy, fell to 1 for four seconds, was gathered, and took 42.7 s. This was built for that, and has not been run there |

**A team as large as the host.** With gathering switched off, the link took 30 s on 11 kernels and 86 s on 64. Each kernel must fetch LLVM's data, and answer every recall of a page that all read.
So a chip of one host records its cores when it is made, and a process's threads are balanced among about that many kernels. The price is that placement depends on the host in one more way.

**Empty pages were granted to be written,** even to a reader, when they came in a run (d102e5d), since a hash table is read before it is written. That is undone: such a page kept its range from being lent, which a test of kills during a loan showed. The figures here were taken with it.

## Wrong guesses
- That the hot page was what held the link back. It was the gathering which that page's worst seconds set off.
- That a gathered thread came home. One that did nothing but fault always had a page pinned, and so stayed for 400 ms, and took back what its home had just regained.
- That time is the measure of a fight. A checkpoint on one kernel makes everybody wait for up to a second, and says nothing of how much they share. Passes and retreats now go by counts, and one period can lose only so much.
- That a gathered process earns slowly. Its home seemed to gain whenever its speed was misjudged, and `git grep` had a second trial of 150 ms within a second. Only what other kernels compute can now be a gain.

## What is left
[surveys.md](surveys.md) has the next look at these.
- **`git grep` still pays for one trial,** of about 150 ms, since a scout's first slice is quiet there. And with 256 CPUs it starts 128 threads, where on one kernel it starts none.
- **rustc's first phase of LLVM does not spread.** Each worker gets a module that the main thread has built, and frees it into that thread's arena. For `regex-syntax` the front end took 12 s, that phase 14 and the phase of ThinLTO,
  which does spread, 8. Sharing of that kind needs something other than placement.
- mold's threads are quiet at times and share everything, so it still pays for trials. One run, on cold translations, moved 78 threads and took 10 s for 4. Time before a yield has counted for nothing since.
- The link's last two seconds are threads that end, each freeing into the main arena from afar.
