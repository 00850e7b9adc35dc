# kz2: a test of the disks weighed the program too

**How it showed.** `TestDisksForgetWhatHasEnded` failed: "the disks keep 64 MiB".

**Found by** a full run of the tests at 580dd1e3.

**Cause.** It added up the whole state folder, which has a copy of the program, and wanted less than 64 MiB. The program had grown to 63.4 MiB, and the guest's is 0.6. The instances kept next to nothing.

**Fix.** It leaves the program out, and wants less than 1 MiB for the rest, which is about what the program had left of the old bound.
