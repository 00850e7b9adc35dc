# u3: a memfd lost its holes when it moved

**How it showed.** `SEEK_HOLE` and `st_blocks` changed with a migration.

**Found by** a model that tested the kernel and the core at 0b1bbdee.

**Cause.** The file was packed as one slice of its length. That also dropped what `fallocate` had reserved beyond its end.

**Fix.** `vm.Packed` has the pages that exist. A file with more than 64 KiB of them stays where it is.

**Test.** `guest/tests/moved.c`, which failed at 0b1bbdee.

**Cost.** None.
