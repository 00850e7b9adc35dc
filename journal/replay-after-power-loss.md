# Keeping the host's edits through a replay

## The problem
After its machine has lost power, a folder's server makes the job's unsynced changes again. It took a file for the job's own if each byte was zero, old, or a change's.
So it wrote over an edit that had only shortened, zeroed or restored the file, even a synced one, and even one made after the reboot. It also missed bytes that the host had
written in place and sent to the disk with `fdatasync`, which leaves no new time there, if the chip lacked the old ones. The status was 0 and nothing was said.

## Options
| option | why, or why not |
|---|---|
| Argue that Linux would have lost the edit too | False. The host may have synced it |
| Sync each change before its Result | The window only narrows, since power can fail between the two calls. Each write would cost a sync. Not built |
| Keep checksums of the sectors that each write replaces | It proves more, but costs a read for each write, and a restored sector still has a valid checksum. Not built |
| Call every file that the replay changes a conflict | Nearly every loss of power would end a job with 125 |
| **Copy what is not provably the job's, and judge the copy afterwards** | Chosen. It costs nothing until power has failed |

## The rule
| the file as it is found | verdict |
|---|---|
| Its ctime is over 250 ms later than its last change's Result by both the chip's clock and its own, and its mtime is none of the job's | The host's. A conflict, kept beside it. Appends by both are not one |
| As in the next row, but its ctime is later than the one that its last change left | The host's too |
| A program of the host's was known to write it, and the changes would replace any of its bytes | The host's too, since such a program need move no time |
| Its times and bytes are all the job's, and no change would replace a byte within its old length by another | The job's. Nothing is kept. Unless its inode is as before the changes, a note names it if the replay alters it |
| Anything else | Either's. It is copied to `$TMPDIR/rookery-results-*`, and a note names the copy |

A copy is dropped if the replay leaves the same bytes, or if a change that met nothing of the host's had removed the file.

Why the third row is safe: an edit that changes the length is on the disk only with its inode, and so with its times. One that does not is a write in place.
Within the old length the replay then either keeps its bytes or copies the file. Beyond that length, any byte that is not zero or the job's makes it copy the file.

## What no rule can tell
Two edits leave the very state that a loss of power leaves with no edit. Neither has any byte of the host's own, and the result is that of the edit coming just before the job's write. So the file is named, and in the first case copied ([s12](bugs/s12-replay-undoes-the-hosts-edit.md)).
- The host writes zeros, or the job's earlier bytes, in place over bytes that the job has just added, and no time reaches the disk.
- Within the clock's tick of the job's last change, the host cuts off bytes that the job has just added, and sets the mtime back to one of the job's.

The first is now a conflict if the writer had the file open at any of the job's changes, or was reported to the chip. What is left is one that opens the file later, and whose write no server lives to report.
The chip, the ledger and the disk are then as with no writer at all. So a rule that gives 125 gives it to every build whose machine loses power with a file half written, and builds are promised to outlast that.

The reverse is left too. If the disk kept the job's last write without the time that is set after it, both fell in one tick of the clock, and the chip lacks the old bytes, the state is that of an edit
of the same length. That is reported as a conflict, and both versions are kept.

A file that the server cannot read, or that has over 64 GiB of holes, is not copied.

## What went wrong
The first version judged lateness by the chip's clock alone. In the audit's scene `clocks`, 2 of 290 jobs then had a false conflict. Each replayed change now carries the ctime that it left, which needs no offset.
It also gave a note for a log that both sides appended to.

## Tests
`replay_doubts_test.go` crosses four ways of writing with five edits, early and late, with and without the old bytes.
Three older tests played a loss of power by a script that ran after the job's last Result. That is exactly an edit by the host, so they now date the Results after the script.
