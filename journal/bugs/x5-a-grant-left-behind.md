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
