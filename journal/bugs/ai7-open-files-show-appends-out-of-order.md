# ai7: open files showed the host's appends out of order

**Found by** a model that tested the fixes of live folders.

**Showed** The host appended to four files in turn. A job that called `fstat` on them in the other order found an earlier one shorter than a later. It is the rest of s14.

**Cause** Only calls that use a name waited for what the host keeps changing. The chip also takes a report in file by file.

**Fix** Before a report, the server names as restless each held file whose version the chip may lack. Nothing of such a file is granted, and each call on it but a read first has the folder checked.

**Left** Reads (see au1) and loads from a mapping are not ordered so.

**Tried, and failed** A check for just those reads that reach past the end which the chip knows. The reproducer showed nothing in one run with it and one without. But au1 came back: in `TestAJobReachesTheEndOfAGrowingLog` on two cores, "by reads" had not ended after 300 s, and "by copies" took 210 s, against 10 s and 1 s. Nor would it order writes in place. A read that asks the host must fetch only what has changed, and the protocol has only whole files.

**Tests** `TestAHostThatNeverRestsIsSeenInOrder`.

**Cost** A `stat` of each held file for each report. A round trip for the first calls after the host has changed an open file, and for every call while it never rests: 8,000 calls of `fstat` on such files took 28 s on three busy cores.
