# nb9: `cp` copied nothing if a file went away meanwhile

**Showed** 19 tries of 20 beside a loop of temporary files ended with `ENOENT` and no copy.

**Found by** a model that tested the unchanged programs at c3ad71be.

**Cause** Any error of any call failed the proxy, whose batches also take each `chdir` and each descriptor number for granted.

**Fix** Below the top, in both directions, a name that has gone is left out and named. Calls after a failed `chdir` count as failed, and descriptors are taken from the answers. A job's file that shrinks is left out too. The status is 125, as that of `cp -R` and `tar` is not 0: a directory that was moved is missed whole.

**Test** `TestACopyGoesOnWithoutWhatVanishes`.

**Cost** One more round trip for each 128 files. A copy no longer reads extended attributes, which it never kept.
