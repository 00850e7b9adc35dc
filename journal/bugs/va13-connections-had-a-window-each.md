# va13: each connection had 2 MiB under way, whatever the others had

**How it showed.** While a folder's server was paused, a job with 500 connections took the chip to five times its `--host-memory`. With a server that did not read, its client held 1.3 GB (va14).

**Found by** a model that tested clients and streams at c3ad71be.

**Cause.** Bytes left the sockets, where they count, against a credit of 2 MiB for each connection. They then waited in the anchor's barrier, its queue or the gateway.

**Fix.** The busy connections of a job on one kernel share one window. A connection sends its `Close` only when little is under way, or a loop of write and close would get a whole window each time. It sends `End` at once, so the peer does not wait. The gateway returns credit whenever it has caught up. spec/gateway has both rules, with wrong variants.

| option | why it lost |
|---|---|
| The gateway deals out credit from a pool | Credit cannot be taken back, so idle connections would keep the pool |
| A fixed sum for all connections | Ten stalled ones would stop an eleventh, and each would have to wake the others |
| Count bytes under way as buffers | One paused client would fail other jobs' writes to pipes |

**Test.** `TestAJobsConnectionsShareOneWindow`. The reproducers show 66 MiB in the instances, for over 2,000, and 23 MiB in the client, for 1,300.

**Cost.** One more message from the gateway for each exchange of 2 KiB or more. Beside hundreds of stalled connections, another of that job moves a few KiB for each round trip: beside 100, 7 to 13 MB/s for 120 to 400 (kd3, on a crowded machine). To give a sound one a whole window would let each in turn stall with that. A job on many kernels has a window on each.
With a shared window of 2 MiB and 10 ms of delay, 16 connections sent 37 MB/s for 170, and one sent 37 for 45. The figures here are of that window. It was then doubled, which is as far as one client's queue stays under its bound.
If a gateway is displaced while a slow peer reads the last 2 MiB of a closed connection, that is now reset, as it was with more left.
