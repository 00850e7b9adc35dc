# Starting 1,000 kernels on 2 cores

`up` took 35 s where a453335 took 12, and the idle chip held 8.0 GiB for 2.75. Nothing in the tests starts so many, so it had gone unseen.
The present figures are in [docs/performance.md](d59d5dab/performance.md#1000-kernels-on-2-cores).

| one run each | CPU, s | page faults | GiB |
|---|---|---|---|
| a453335 | 13.2 | 1.11 M | 2.75 |
| cb74dfa | 56.4 | 3.20 M | 8.03 |
| room in the heap is not cleared (on 16 busy cores) | 36.0 | 1.54 M | 3.76 |
| one collection on one thread, and keepers first | 8.7 | 1.26 M | 3.07 |
| less room where instances are many | 12.2 | 1.23 M | 2.97 |

CPU time varied by half from one quarter of an hour to the next, for the baseline too. Faults and memory did not.

- **An untouched slice was not.** To have its heap [grow in huge pages](hurrying.md), an instance allocates 132 MiB, advises the host, and frees it. Go skips the clearing of fresh memory, but
  clears *all* of a slice whose first page has been used before. Sorting the instances by size showed most at 4 MB, and some tens at 139. `strings.Builder.Grow` never clears.
- **Collectors spun.** That allocation and the ballast each began a collection, and a third was forced. A sweeper that finds another thread in the middle of a span yields in a loop, and on a crowded host that thread
  has no core. That was about 10 s. Now there is one collection, while the process has one thread.
- **Keepers were started last,** having the highest numbers. Every other instance tried to connect to two of them again and again, and then looked for a detour: about 6 s.

The 8% of memory that is left is about 220 KB an instance. The program has grown from 26 to 35 MB, and the libraries for profiles and containers' images compile regular expressions as it starts.
A second program for instances would spare that, and was not built: the system is one file.
