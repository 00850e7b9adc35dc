# A job outlives its client

## The problem
A job was tied to one attachment. When that ended, the kernel killed the job and dropped its files. So `kill -9` of a client, a pause of 130 s,
or a full disk at copy-back each cost a whole build, on a chip whose point is that it loses nothing. A client also gave up when its own host's
folder was emptied, because it took a missing `chip.json` for the end of the chip. An audit from outside saw all four.

## What was chosen
The job, its output and its `/job` are state of the anchor kernel, so they survive whatever that kernel survives, and the survival layer did not change.
A client is a task that reads from the job and takes nothing away (`job/client.go`). Only its last word, `Collected`, frees anything. So every failure of
a client, at any point, has one remedy: start another.

One design was built. These were weighed and not tried:
- **A client that puts itself in the background.** It is lost with its host, and its output is on one disk.
- **Attachments that never expire.** The survival layer would keep unacknowledged output without bound, and a new process still could not have it from the start.
- **Dropping output once a client has had it.** That is cheaper, but the terminal that had it has usually gone with the client. So it is dropped only at the bound.
- **Dropping the oldest finished job at the bound.** That loses a build to make room for one that has not begun. The new job is refused.

Three details carry the rest:
- **A job's id comes from the name of the attachment that started it,** so a client knows the id before any answer. If its attachment expires at once, it asks for that id.
  The kernel remembers one number, the latest job that was discarded without its starter's word, and so can tell when a missing job cannot have run and may be started again.
- **Each stream has its own list of chunks,** with a common order among them. With one list, a short line on stdout, for which no credit ever comes back, would pin all the stderr behind it.
- **The chunks are on a shelf,** so a checkpoint writes only the new ones.

## What it costs
Eight kernels, before and after, alternately, three runs each. The host was shared and had a load of 40 on 32 cores, so these show only that nothing is far slower.

| | before | after |
|---|---|---|
| `exec true`, mean of 100 | 14.6, 15.3, 15.0 ms | 12.7, 14.9, 13.4 ms |
| 30 MB to stdout | 168, 152, 137 ms | 291, 166, 113 ms |
| 1 GB to stdout | 3.4, 4.3, 3.9 s | 4.7, 5.2, 3.4 s |

`Collected` adds no round trip: it travels with the end of the attachment, which the client waited for already.

## What went wrong
- The first test killed a client just as its kernel was being handed back, and waited a minute for the chip to notice. A new leader has not seen the socket close,
  so it waits the full two minutes. That costs time only, and `attach` displaces the dead client at once.
- Ctrl-C seemed to do nothing with no majority. The client did leave after 20 s of silence, but each press started the 20 s again. Now leaving loses nothing, so it
  takes 3 s from the first press.
