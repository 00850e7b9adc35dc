# ac3: a salvage gave new bytes an old time

**How it showed.** A file that was changed through a mapping, and a directory that another kernel had changed, came out with earlier times.

**Found by** a model that tested the operator's tools at 0b1bbdee.

**Cause.** It read only the inode's home. A `stat` first collects the times from other kernels.

**Fix.** `Remains.Attributes` takes them from the kernels that are left.

**Test.** `TestASalvageHasTheTimesThatAStatWouldCollect`.

**Cost.** None.
