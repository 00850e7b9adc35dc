# What `power` costs on one host

## The problem
`up` uses `power`, and with it `build` made 67 to 73% of its rate under `crash`, where the bar is 85. The day's p99 was 2.5 s. A keeper's sync took 1.3 ms and a commit 5 to 7,
since a commit waits for the sync that is under way and then for its own, on each of two keepers.

All machines were virtual. There a sync is also processor time, which their hypervisor takes from the same cores: a build's CPU rose from 179 s to 214.

## A sync that does not lengthen its file
| 4 KiB at a time on ext4, mean ms | append, `fsync` | overwrite, `fdatasync` | overwrite, `O_DIRECT` and `O_DSYNC` |
|---|--:|--:|--:|
| 2 writers | 0.32 | 0.15 | 0.15 |
| 8 writers | 0.83 | 0.38 | 0.32 |
| CPU of each, µs | 123 | 50 | 41 |

We had [declined to preallocate](keepers.md), because a torn record could then not be told from a damaged one. That holds only if the file is filled with zeros.
It is now filled with a text that no damage leaves ([blank.go](../internal/replication/wal/blank.go)). The simulator's loss of power now undoes overwritten sectors, each by itself.

## The options
One run each, in this order, with throwaway switches.

| `build`, thousand jobs an hour | 64 kernels on 8 cores | 256 on 32, beside other work |
|---|--:|--:|
| `crash` | 50.5 | 131 |
| `power` | 41.2 | 88 |
| and kernels that are not paced [run ahead](running-ahead.md) | 42.1 | 105 |
| instead, the journal is overwritten | 46.4 | |
| **both** | 45.5 | |
| both, and checkpoints are never synced | 44.7 | |
| no sync at all | 49.7 | |

| a quarter of `day` for 12 s | µs a change | p99 after the first 4 s, ms |
|---|--:|--:|
| `crash` | 8.5 | 60 |
| `power` | 11.0 | 110 |
| the journal is overwritten | 10.7 | 101 |
| and two keepers, not four | 9.9 | 95 |
| no sync at all | 9.8 | 89 |

Running ahead pays where cores are idle while commits wait, and overwriting where cores are short. Both were kept.
Fewer keepers would share more syncs, but they are also who stands in for a lost minority, and we left their number.

**Recovery to a consistent cut was designed, and not built.** Each record would carry its time. Whoever had something for a client would sync the host's files, note the time at which it began, and only then speak.
After a loss of power every log would be cut back to that time, which leaves what a `SIGKILL` of all processes would have. The last rows above are the most that it could give: a tenth.
Against that, every word to a client would wait for all the host's checkpoints, one slow disk would hold up all clients, and hosts would need the present way as well.

## Where it ended
[performance.md](../docs/performance.md) has the runs at full size. **Both bars are still missed.** On a host that lost time, the keepers were in a sync nearly all the time, so a commit took several of them,
and the threads that need 45 to 70 round trips a second could not keep up. With four keepers for eight, on a calm host, the day was made with a p99 of 1.6 s, and of 0.4 after its first 4 s.

## A mistake
Our first version wrote a record that ran past the blanks in the same write as the new blanks. A loss of power that lengthened the file, and left zeros in it, then made both keepers look damaged, and the chip refused to start.
The journal had always had that weakness, which was written down as a limit. A check from outside met it once in 44 torn writes.
Now a record is written only over blanks that have been synced, which costs a long record a second sync. The same check then passed some 70 torn writes.
Our own first test of it passed without the fix: it undid half of the overwritten sectors too, and any one of those shows that the record is torn.
