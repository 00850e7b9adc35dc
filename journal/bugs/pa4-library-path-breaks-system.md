# pa4: `LD_LIBRARY_PATH` broke `system()`

**How it showed.** The image's shell loaded the cross toolchain's older C library, and failed.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** A stand-in is for riscv64, so it took the libraries that the host's shell passes over.

**Fix.** Its linker finds nothing outside the image ([pa3](pa3-stand-in-tools-read-the-images-files.md)). The variables still pass on.

**Test.** `TestAStandInSeesTheHostsFiles`, "and none of its libraries".

**Cost.** None.
