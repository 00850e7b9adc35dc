# n4: an old output of the host's that was put back was shown as new

**How it showed.** The host built a folder, and a job ran in it. An object was put back from a copy, with its old time. Linux's make builds that again, and the job's did not.

**Cause.** A file that no job had written passed for a source, and a source with other bytes is raised above all outputs. So did the output of another store's job whose copy-back was cut off.

**Fix.** A compiled file, an ELF file or a library, keeps its old time, and the outputs sink beneath it, as in [a3](a3-backdated-edit-is-not-built.md). That is right if it is a prebuilt source, too.

**Test.** `TestNoEditIsLostToMake/an_object_of_the_host's_is_put_back`.

**Cost.** A prebuilt library that is replaced by one with an old time rebuilds all that jobs have compiled. What the host built from it is left as Linux would leave it.

Still open: any other output that is put back so is still taken for an edited source. To keep every such file old would lose edits that are built today, or rebuild all after each `cp -p` of a source.
