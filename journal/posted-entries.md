# One wake-up for a hop: posted entries

These have since been removed, with their model: see [c4](bugs/c4-instance-durability-old-disk.md).

## The problem
A message woke its receiver, the receiver's backup, and the receiver again. Taking the backups out altogether, with a throwaway patch, showed the most that could be gained. These are of a
quarter of `day` with descriptors made local, on 64 kernels and 8 Xeon cores, at a453335.

| | µs a change | p99, ms |
|---|---|---|
| as built | 15.7, 15.6, 16.0 | 109, 95, 123 |
| all backups on three keepers | 15.3, 16.1 | 59, 48 |
| the same, spinning 60 µs for the answer | 17.0, 17.1 | 58, 52 |
| **no backups** | **11.0, 10.9, 11.3** | **9.6, 9.8, 7.3** |
| as built, 4 ms between windows on a crowded kernel | 13.2, 13.6, 14.2 | 89, 110, 136 |
| no backups, and those 4 ms | 11.1, 10.4, 10.7 | 54, 59, 54 |

Windows at a fixed tick with several in flight gained little and had a worse p99. Pinning instances to cores gained 4%.

## The choice
A write to a unix socket that has returned is in the reader's queue, whatever then becomes of the writer. So it can stand for an acknowledgement. `spec/posted` was written first, and six wrong
variants of the rules each lose an entry there.

**It is a third durability, because the gap cannot be closed.** A queue dies with its reader. Kill all three seats at once and lose the leader's disk, and the tail is gone. `crash` survives that. The
options that would have closed it:
- *The leader writes the keepers' files itself.* A file cannot be shut against a writer, so it would need the socket as well, and instances would share writable files.
- *Run ahead, and recover the whole chip to a consistent cut.* That would serve `power` too. But it brings rollback across kernels, which the design has nowhere, for a case of four faults at once.

So `instance` refuses in that case. A keeper notes on its disk that it has a queue open, which costs one write for each queue and none for each entry.

**Every keeper must get a post,** though Raft needs only one. With one, killing that keeper and losing the leader's disk loses an entry while the other keeper lives.

**Raft is told late.** Passing each entry through the library would have made two appends, two acknowledgements and two notices of a commit. They are proposed in one go when Raft is next needed,
about five times a second.

**A stream, not packets.** A keeper reads a whole queue in one call. A write may be torn, but that only ends the queue.

## What went wrong
- Raft ignores all of an append that begins before its commit index, even if it ends beyond its log. A post may repeat what has meanwhile come the usual way, so the keeper trims it first.
- Reading a queue counted as word from the leader. A keeper that shut its queue to stand for election so forgot its doubts, and then crashed on a negative count. The simulator found it in 6 of 600 seeds.
- A backup that has been told that a kernel is quiet stops watching, and a post would not wake it. So the first window after that goes the usual way.
- A keeper that came back before Raft had been told of the posts was admitted by an entry that nothing drained. The next window was given that entry's index, and the kernel never had another. One real kill of a keeper
  hung so in a run of the tests, and four more when we repeated such kills for a few minutes. The simulator's random faults had not found it, since the keeper must be back within 200 ms with no window in between. `TestAKeeperRejoinsBetweenTwoWindows` does, and a leader now asserts each window's index.

The figures are in [the-number.md](the-number.md).
