# A folder server that outlives its client

**Problem.** Under `--connect` the client served its folders. So a detached build, or one whose client was killed, had no server. Once calls wait for a folder that is away, such a build would never finish.

**Chosen.** The client starts `rookery _folders --background`, and hands it folders over the same socket protocol as to a host's server (`chip/folder_background.go`).
There is one for each user, key, root, and mount, user and network namespace. A client whose rights differ from its host's server gets one too.

| question | answer | why |
|---|---|---|
| Who may start one | Whoever finds no listener, under a lock of the state folder. It binds and connects first, and passes the socket on | No polling, and a server never begins with no client |
| How it learns the chip | The client's description and key, through a pipe | The key's file may be a pipe or have gone, and the first host may be lost |
| When it ends | 100 ms after its last job was collected; when its files are removed; when the key is refused, or the chip is another; after a day awake with no host answering | A chip that is down looks like one that is gone. `attach` starts another, so to end costs only time |
| If it is killed | An attached client starts the next, which takes over all recorded folders. With none, the jobs wait for the next command with a folder | |

**Rejected, by reading.**
- A process for each client: two builds in one tree would have two servers again.
- An abstract socket, which leaves no file: any user of the machine could take its name first.
- A supervisor that restarts it and keeps its locks: a second process for each command, against a death that was already a client's.

**A wrong guess.** It first said `Lingers` to the gateway, since it does. But that also promises a successor, and keeps it from displacing a host's idle server that has other mounts.

**A bug.** Later clients got the first one's `ulimit -f`, and their jobs failed with `EFBIG`. Limits, priority and `$TMPDIR` now tell servers apart too.

**Left.** The client still serves the folder itself once its own host has been lost, and under `rookery riscv64`, whose jobs end with it.

**Tests.** `TestAFoldersServerOutlivesAClientThatConnects`, `TestADetachedJobOfAClientWithOtherRightsStaysLive`.
