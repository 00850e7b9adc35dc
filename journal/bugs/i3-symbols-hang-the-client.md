# i3: odd symbols hung the client, or took gigabytes

**How it showed.** A program with 600,000 symbols that share one name of 15 MB made `--profile` compute for ever, deaf to signals. With 1,000 such symbols, `--report` took 3 GB.

**Found by** the search for bugs at a93e484.

**Cause.** A sort copied both names for each comparison, a profile kept each name whole, and debug/elf made a string for every symbol. A mapped file was also read whole, for each contended page.

**Fix.** A name is cut at 4 KiB, is not copied for the sort, and is looked at once. A profile's names are bounded at 32 MiB in all. Addresses are named through `debug.Symbols`, which is bounded, and files of the job's folder are read by offset.

**Test.** `TestAnAddressIsNamedCheaplyAmongLongNames` and `TestAProfileHoldsLittleOfLongNames`, in internal/insight.

**Cost.** Functions whose names agree in their first 4 KiB count as one.
