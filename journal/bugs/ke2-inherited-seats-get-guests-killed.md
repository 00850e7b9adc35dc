# ke2: guests were killed for the disk that a lost host's seats had taken

**How it showed.** In the run of [ke1](ke1-adding-up-claims-takes-the-cores.md), two guests of 126 were killed for want of room to be saved, three minutes after two hosts had been removed.

**Found by** a model that tested ten real machines at 988056f5.

**Cause.** By reading: only what other programs had taken excused a guest, and not the copies that came with a removal.

**Fix.** The chains and chunks of seats that did not begin on a disk count as another program's would (`instance/tenancy.go`). A guest that would have fitted without them takes its input slowly, and `status` says so.

**Test.** `TestCheckpointsThatHaveComeFromOtherHostsAreBlamed`. It was not run again on real machines.

**Cost.** A seat that has moved counts so for good. After changes of hosts, a guest that is too large only beside such seats waits, where it would have been killed.

**Not mended.** The logs of such seats, and what they claim, still count against a disk's own guests.
