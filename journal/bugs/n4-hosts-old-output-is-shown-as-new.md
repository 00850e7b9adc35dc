# n4: an old output of the host's that was put back was shown as new

**How it showed.** The host built a folder, and a job ran in it. An object was put back from a copy, with its old time. Linux's make builds that again, and the job's did not.

**Found by** a tester of the fixes for stale builds.

**Cause.** A file that no job had written passed for a source, and a source with other bytes is raised above all outputs. So did the output of another store's job whose copy-back was cut off.

**Fix.** A compiled file, an ELF file or a library, keeps its old time, and the outputs sink beneath it, as in [a3](a3-backdated-edit-is-not-built.md). That is right if it is a prebuilt source, too.

**Test.** `TestNoEditIsLostToMake/an_object_of_the_host's_is_put_back`.

**Cost.** A prebuilt library that is replaced by one with an old time rebuilds all that jobs have compiled. What the host built from it is left as Linux would leave it.

Still open: any other output that is put back so is still taken for an edited source.

No order of times mends it. Take two files that no job has read or written, A dated before B, and give B other bytes and a time before A's. Either B is an old product of A, and must stay the older,
or B is a source that had been edited since A was built and is now put back, and must become the newer. Names, bytes, times and ctimes can be the same in both, and so can birth times, since editors save by a rename. The new bytes may be earlier ones in both.
The attempt was to keep old every file whose time has gone back. That built n4, and left the second story stale, which is built today (`twin` in the reproducer). It was undone.
To refuse the job would refuse every `mv a.c.orig a.c`, and every older release that is unpacked over a newer.

The Makefile cannot part the two. A job's times are fixed when it begins, and the rules may come after that, as with `make -f -`, so the two stories can be the same in every byte. Reads by thread add nothing, since no job has read either file.
To rebuild in both, B would have to be both older and newer than A.

## After jobs that changed nothing
Since the fix of [n103](n103-stale-product-in-tmp.md) this also happened in a folder where no job had written, because an edit has to pass the products on the chip.

**Fix.** There, if no file that stays is newer than those which have gone back had been, the files that they have passed are raised along with them (`passedByOldCopies`). That is the host's order.
It is not done if one of those is compiled, or if a job has had the folder beside another.

**Test.** `TestWhatTheHostHasBuiltIsLeftInOrder/n4*`.

**Cost.** In such a folder the twin is stale, as on Linux and before n103's fix. Products on the chip are built again from the files that go along.

**Still open.** If a newer file stays, that may have been built from the one that went back, which is then raised alone. That is the everyday `mv a.c.orig a.c`.
