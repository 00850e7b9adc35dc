# pa3: a stand-in read the image's files for the host's

**How it showed.** `system("cp /usr/include/stdio.h .")` copied the image's header.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** For any program of the image, its files won under `/usr` and its like. That was meant for the loader.

**Fix.** A stand-in sees what any guest does. Only the calls that come from the code of its dynamic linker see the image. musl's linker is its C library too, so there a library is known by its name. `awk` stands in only if the image has the host's kind.
A private prefix for the loader lost: it would need another environment or other arguments, which the tool's children would inherit.

**Test.** `TestAStandInSeesTheHostsFiles`.

**Cost.** A stand-in fetches the host's files, such as its locales, where it had the image's.

**Left.** A program that only the image has still finds the image's files first, since it needs them.
