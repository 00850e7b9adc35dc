# K63: a guest was killed because another program had filled the disk

**How it showed.** On a disk of 400 MB a guest of 24 MiB read a stream. Another program took 330 MB, and within seconds the guest was killed with "no room to save process".

**Found by** its author, who had written it down as a limit, and a model that tested the core on one host at 0b1bbdee.

**Cause.** A kernel saw only the free room, and could not tell a guest that is too large from a fault.

**Fix.** A host notes how much of the disk others have when the chip first uses it (`instance/tenancy.go`). If a checkpoint would fit but for what they have taken since, nothing is killed. The kernel's mail is held back, and `status` says why.
A backup on another host judges its own disk in the same way. No test has that case.

**Test.** `TestAGuestOutlivesADiskThatAnotherProgramFills`.

**Cost.** The other jobs of that kernel wait too, until somebody makes room. The store and the jobs' folders count as others' if they are on that disk.

**Left.** A guest for which the disk never had room is still killed, and a store through a mapping still gets `SIGBUS` on a short disk.
