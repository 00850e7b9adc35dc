# xa3: what threads wrote through a mapping never went to the disk

**Showed** The sixth output of 96 MiB from a threaded linker died of `SIGBUS` on a host of 1 GiB, and all later jobs failed.

**Found by** a model that tested one host at its limits at c3ad71be.

**Cause** A store draws a page to its kernel, only a file's home stores pages, and nothing sent them back within a pool.

**Fix** In a dry pool each kernel sends home the pages that it owns of files that may be stored, a piece at a time, and the home stores each piece (`vm/homecoming.go`). Pages of `/dev/shm` stay, since threads could draw them back for ever.

**Test** `TestMappedOutputsCanOutgrowThePool`.

**Cost** None until the pool is dry.
