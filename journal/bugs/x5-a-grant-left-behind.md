# x5, x6: two sightings that did not come again

Both were **found by** a tester of memory, whose programs and seeds were not kept. Neither has been explained, so neither is shown to be gone, and no reproducer could be written.

**Found by** the search for bugs at a93e484.

**x5.** Two of about 13,000 simulated runs of random memory calls left a grant behind.
A new guest was tried for 13,000 seeds. Its four threads and their children derive, revoke, map, remap, unmap, truncate, touch and move at random on two to four kernels, and in half of the seeds the process ends in the midst of that. No capability, grant or frame was left.
Nor did reading find a way: a kernel is listed before its grant is sent, and a recall or a `forgetGrant` follows on the same channel (caps/grant.go).
Later, 100,000 more seeds of `TestNoRightOutlivesItsRevoke`, which ends by asking that nothing is left, and 50,000 of `TestEveryLoadSeesTheLastStore` all passed.

**x6.** One of 80 runs with mapped files of the job's folder, under `--least-moves` on a crowded host, had not ended after 90 s.
80 such runs were made again, on a host with a load above 100, with 500 and 5,000 forced moves a second. Six threads of two processes stored to shared and private mappings, and mapped the file again and again. All gave the right sums, and the slowest took 5 s.
The other slow run of that sighting was seen to be moving, so both may have been the delay of [k30](k29-slow-and-unexplained.md).
Later, 59 more runs on three crowded cores, with up to 20,000 moves a second and with `msync`, `mprotect`, `madvise` and truncates among the stores, were all right, and the slowest took 6.4 s.

**A third search,** after 0.3.0, found neither. Its guest is kept this time: `TestRandomMemoryCallsEndAndLeaveNothing`. Four threads and their forks map, remap, protect, discard, truncate, derive, revoke, touch and move on two to four kernels.
Some runs have forced moves, a memory limit or failing instances, and half end in the midst of it. Each must end, and leave no capability, grant, frame or record.

| | new seeds | failed |
|---|---|---|
| that test, from seed 100,001 | 5,000 | 0 |
| the same guest on real chips, with its files in the job's folder and 500 to 5,500 forced moves a second, at a load of 150 to 450 | 400 | 0; the slowest took 24 s |
| `TestNoRightOutlivesItsRevoke`, `TestEverythingAtOnce` and `TestEveryLoadSeesTheLastStore`, from seed 7,010,001 | 145,000, 87,000 and 58,000 | 0 |
| `TestInvariants` and `TestStoredFiles`, likewise | 3,000 and 300 | 0 |

At x5's rate of one in 6,500, the first row alone would miss it about half the time. So it is still not shown to be gone.
