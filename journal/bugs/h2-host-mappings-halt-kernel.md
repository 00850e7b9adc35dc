# h2: the caches together took more mappings than Linux gives

**How it showed.** A kernel that had read 16,400 files halted for good when a process then used a sparse table: "the host refused to empty a window".

**Found by** the search for bugs at a93e484.

**Cause.** Windows took up to three quarters of `vm.max_map_count`, the store up to half, and translations had no bound. At the limit Linux refuses even the `mmap` that would empty a window, and that was a panic in the kernel's own goroutine.

**Fix.** `hostfile.Mappings` gives each a fixed share: half, a quarter and an eighth. The last eighth is for Go and the frames. A text that finds the translations' share full is translated page by page. If a window cannot be replaced all the same, its rights are taken away with `mprotect`, which needs no mapping. Should that fail too, the process ends and is restarted, and no kernel halts.

**Test.** `TestAWindowLeavesMappingsWhenTheOtherCachesAreFull`, `TestAWindowCanBeEmptiedWithNoMappingLeft` and `TestTranslationsKeepToTheirShareOfMappings`, in internal/riscv/jit.

**Cost.** With Linux's usual limit, the store copies small files from the 8,192nd on, where it was the 16,385th, which is up to 512 MB more for an instance and mostly a tenth of that. Windows are emptied at 32,765 mappings, where it was 49,147. An instance that has run thousands of different programs runs further ones more slowly.
