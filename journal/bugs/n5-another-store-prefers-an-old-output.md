# n5: another store showed an old output as newer than a source that a job had rewritten

**How it showed.** A job edited a source and built it. An old output was put back, and the next job came through another store. Its make did nothing.

**Cause.** A seal knows the source as an output, and not the file that was put back. All outputs were shown as older than all else.

**Fix.** A compiled file that the seal does not cover goes beneath the outputs that may be sources, and above the rest (`sinkOutputs`).

**Test.** `TestNoEditIsLostToMake/an_object_is_put_back_after_another_store's_job_has_edited_its_source`.

**Cost.** When a seal raises a doubt in a folder whose sources jobs have rewritten, the first bytes of its files are read, and the host's objects are built again too.

Still open: an output that is no ELF file or library. It cannot be told from an edited source of a product that the host made and a job remade, which needs the opposite order.
