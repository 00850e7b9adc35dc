# bn1: short runs on a slow disk never left a profile

**Found by** a model that ran the tests on a busy host, where `TestAnImageCarriesItsProfiles` failed twice.

**Showed** The test ran a short program again and again, and "waited in vain until the program has a profile". A user's `image warm --save-image` would have carried none. No output was wrong.

**Cause** A generation went into the cache first. Its profile was then written, synced, and only then given its name, and the chip ended during that sync. Later runs found the generation, and did not make it again. So each generation gave one chance, and after the last nothing is sampled.
With every `fsync` delayed by 300 ms (`strace -f -e inject=fsync:delay_enter=300000`), three stores each had generations 1 and 2 after 60 runs, and of profiles only temporary files. With no delay, the third run left a profile.

**Fix** The profile gets its name before the generation does, and is synced afterwards. With the same delay, the third run left a profile in each of three stores. It is saved only once the text has been translated: a profile that cannot be would leave the text to the interpreter in later runs.

**A wrong guess** That the runs ended before the generation was made, so that the test needed a longer one. The test is right, and is unchanged.

**Left** A host that loses power before the sync may lose the profile, and the earlier one that it replaced. A torn one is refused by gzip's checksum. A cache that has the last generation and no profile gets none until that generation is removed, or Rookery is upgraded. Each costs only time.

**Test** `TestAProfileIsInTheCacheBeforeItsGeneration`.

**Cost** A generation waits until its profile is packed and written, while the earlier one runs. That was not measured.
