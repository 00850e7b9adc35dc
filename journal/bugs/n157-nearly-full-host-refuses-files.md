# n157: writes were refused because one host of four was nearly full

**How it showed.** Three hosts had 3 GB free, and the fourth 70, 80 or 120 MiB. A job on a kernel of the fourth got `ENOSPC` after 1, 5 and 11 MiB. With 40 MiB free the host ailed, and the job went through. That broke P26.

**Found by** an independent tester of [n101](n101-nearly-full-host-kills-a-guest.md). A fast writer had got through before [n89](n89-unsaveable-kernel-crawls.md) was fixed, by writing all within one window.

**Cause.** A host ails only below its reserve for logs, and a kernel moved only if its checkpoint did not fit. Files are refused well before either.

**Fix.** A leader whose files may not grow asks the other seats whether they could grow there. If that lasts 2.5 s, and most seats say so and have ten times the free space, it hands the kernel over (`replica/refuge.go`).
Writes wait 6 s longer meanwhile. The kernel goes back once its files could grow by a quarter at its own instance.

**Test.** `TestAKernelGoesToWhereItsFilesCanGrow`, in internal/sim.

**Cost.** One number more in each of the two frames of n101. The kernel may move though nothing is being written. Its files may then outgrow its own host's disk, and that seat is behind until there is room.
Where two of a kernel's three hosts are short, or one is short and one is down, writes are refused as before. So they are if a second host is killed during the move: a write must be on two disks, and only one of those that are left has the room.
