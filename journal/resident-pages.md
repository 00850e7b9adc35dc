# Counting resident pages and blocks

`ru_maxrss` left out the pages of files and of shared memory, and could read high. `st_blocks` counted some holes. The guest cases
`usage_*` and `holes_*` in `guest/tests/machine.c` show each of these, and pass on Linux.

## Pages of files
The core looks a page up as often as it likes, and not alike on a replay, so the kernel cannot count lookups.

| option | |
|---|---|
| count a mapping whole | free, but a gigabyte that is mapped and never read would count |
| a fault for each page | exact, but a window would then cost the host a mapping for each page too |
| **a fault for 16 pages, and for 512 once a quarter of them are touched** | Linux's fault-around and large folios. Nine faults for 2 MiB, and one for a mapping of code, which the core takes whole |

A fault away from the arena's home could ask the home, but would then wait for a round trip. It tells the home in batches of 128 pages instead.
The home keeps a set, so a page that two kernels read counts once.

Code counts only when it is first touched, since a loader maps all of a library as code, with its `.bss`, before it maps the parts.

## Reading high
Each kernel had kept 64 periods of its count, which grew longer with the process's life, and peaks in one period were added. Four threads that
each held 4 MiB in turn could read as if they had held it at once. The history is now bounded in value and not in time: a sample for every 32 pages of drift.
After 1,024 samples the root gathers all histories, and forgets their past.

The new cases found a second cause that we had not guessed. `mremap` gave the frames to the new range before it dropped the old, so a large `realloc` counted twice.

## Blocks
A store to a mapped file gives frames to the holes after it, to save faults. Those are now marked, and become holes again if they still hold zeros when
the blocks are counted or the page leaves its kernel. A file that is being filled with zeros gets none ahead. To know of every store of zeros would take a fault for each page.
Later that price was paid, and files now get nothing ahead ([a5](bugs/a5-calls-that-pretend.md)).

A hole whose owner had just given it up was counted as filled. The owner now says which pages it no longer has, and the home looks for those again.

## What it costs
Seconds, before and after, by turns, on 16 cores of a machine whose other 16 were overloaded. The differences are within the noise, which is large.

| | before | after |
|---|---|---|
| mold, 16 kernels | 5.39, 6.03, 4.25, 4.00 | 5.27, 5.48, 5.14, 4.83 |
| lld, 16 kernels | 6.83, 4.69, 5.09, 6.75 | 7.75, 5.03, 5.50, 6.34 |
| mold, 1 kernel | 6.41, 4.96, 3.99, 4.49, 4.57, 4.29, 3.71 | 4.64, 4.03, 5.00, 4.66, 5.04, 3.54, 4.30 |
| 300 starts of gcc and 30 small compiles | 2.45, 1.91, 1.63, 1.59 | 2.33, 1.81, 1.67, 1.77 |

In a profile of mold on one kernel, our own Go had 1,608 samples before and 1,615 after. Taking all 2 MiB at the second fault was no faster (5.36, 4.58, 4.51, 4.81, 3.65, 4.30, 5.28), and counts more that was never read.
