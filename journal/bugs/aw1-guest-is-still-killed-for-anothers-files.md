# aw1: a guest was still killed because another program had filled the disk

**How it showed.** As [K63](K63-guest-is-killed-for-anothers-files.md), if others had had as much of the disk at the first `up` and freed it since, or if the disk's size had changed and an instance restarted while it was full.

**Found by** a model that tested the core's fixes at 8e51c2cd.

**Cause.** Others were blamed only for what they held beyond a figure from the first `up`, and that was taken anew for a disk of another size.

**Fix.** Each host notes the most room that the chip has had: what is free, and what its instances hold (`instance/tenancy.go`). Others are blamed for what is missing of that, up to what they hold.

**Test.** `TestAGuestOutlivesADiskThatAnotherProgramFills`, with both cases.

**Cost.** A `statfs` each second, and a walk of the instances' folders when the free room has changed. A guest that would have fitted at some time now waits for room, and is not killed.

**Rejected.** To blame others for all that they hold: on a disk that is always nearly full, one hog would then hold up its kernel for good.

**Left.** Room that comes and goes between two looks is missed. So, by reading, is what others take by shrinking the file system, as in a pool of ZFS.
