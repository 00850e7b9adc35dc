# The trip of a name

## The problem
A change of a name waits for the host. It is a chain of about ten wake-ups with a sync of the logs in it, so `tar x` took 12 times a volume's time, and `rm -r` 17 times.

## What was built
All of it is in the server and its attachment, and the protocol is as it was.

| waste | now |
|---|---|
| A frame woke its line's goroutine | It is written at once, if the socket is local and has room |
| Each request of a window woke the loop, and each answer was a window at the gateway | Those that have come together are taken together, and answered in one frame |
| inotify's echo of the server's own change woke a reader in the middle of it | Its descriptor is behind a one-shot epoll, and the server reads its own events once it has answered |
| Go's monitor polled every 20 µs | It has the slack of an instance's |
| The last close of a removed file, which frees its blocks, came before the answer | It follows |

For 1,655 names on 16 kernels with `power`, on four cores of a host with a load of 50 to 160. The changes were not timed apart.

| | seconds | server's CPU | its switches |
|---|--:|--:|--:|
| `tar x`, before | 4.2 to 5.1 | 3.0 to 3.7 | 50,000 |
| after | 3.9 to 4.8 | 2.0 to 2.2 | 19,000 |
| `rm -r`, before | 3.2 to 3.5 | 1.5 to 1.7 | 34,000 |
| after | 2.3 to 2.9 | 1.0 to 1.2 | 14,000 |

Later, in seven pairs with a load of 40 to 70, `rm -r` was faster in all, by 8 to 31%. `tar x` was faster in four and slower in three, by up to 57%, so **no gain in its time is shown.** Nothing was timed on a quiet host.

## What is left
The aim was half of the time, and it was missed. The floor is one sync for each name, and a keeper's `fdatasync` is three waits for the disk in a row.

| option | why it is not there |
|---|---|
| A standing thread for a keeper's syncs | Built. Their switches went from 32,000 to 30,000, and no time was gained, so it was taken out |
| Send the change before the sync | After a loss of power the job would meet its own `mkdir`. It needs a ledger that can undo, which a removal does not allow |
| Answer before the host is asked | [Built earlier, and taken out](leases.md#why-it-was-taken-out). It is the only way to a volume's time |
