# The new commit: mail waits for a write, and output for a flush

Sections 1 to 6 are the design, as it was before anything was built: their costs are arithmetic on measurements of d59d5dab and of
unsafe prototypes. Section 7 says what was built of the path, where that differs, and what it gained.
The models are [spec/relay](../spec/relay) and [spec/stable](../spec/stable), whose
comments cite the rules of section 3 by number. Follow those rules to the letter, or extend the models first.

In short, for a chip on one host with durability `power`:
1. A leader runs each window at once. Its mail goes through a keeper, which passes it on when it has *written* the entry. Nobody syncs.
2. Before anything leaves the chip, a *flush* syncs all that any kernel has committed so far. Nothing tracks who depends on whom.
3. After a loss of power, `up` reads the disks before any instance starts, and *rolls back* entries that took mail from lost ones.
   A running chip never rolls back.

## 1. The problem
Today each hop between kernels waits for two keepers' syncs. On 256 kernels and 32 cores no build ends beside the typical day, and the
day's p99 is over 20 s: its busiest process has 14 ms for each create, and two commits take 18. The targets are 5 µs of CPU for each
change of the day, a round trip of 400 µs, and a stall of at most 2 s when an instance is lost.

These were measured on a quarter of the day (64 kernels, 8 cores of a shared virtual machine).

| | |
|---|---|
| CPU for a change: `power`; `crash`; with the commit nearly removed | 14; 12.6; 8.2 µs |
| windows; messages | 7,000; 30,000 a second, for 500,000 changes |
| an idle round trip: `power`; `crash`, which is six hops; no commit, which is two | 1,790-1,950; 510-580; 150-170 µs |
| a hop on a busy core | 14-22 µs of CPU |
| appending 700 bytes to a log | 1.3-1.8 µs |
| `fdatasync` after an overwrite; after an append; a keeper's under the day | 0.26-0.40 ms, with 0.12-0.16 of CPU; 0.6; 1.5 |
| a commit under the day, with `power` | 9 ms |

## 2. The options
| option | µs a change | verdict |
|---|---|---|
| Today's commit, and nobody waits for the sync | 13.0-14.1 | Unsafe, and no cheaper: the cost is in the wake-ups |
| Mail goes direct, and entries are posted behind it | 8.9-9.8 | Three kills and a bad disk lose an entry that running kernels depend on ([c4](bugs/c4-instance-durability-old-disk.md)). It needs a rollback of the running chip |
| Keepers pass mail on once *synced* | 9.7-9.8 | Safe with no rollback. A build alone took 21 and 27 s, against 14 to 20. **Chosen for many hosts** |
| Keepers pass mail on once *written* | 8.6-9.2 | **Chosen for one host** |
| Mail carries the entries that it depends on (causal logging) | not tried | No bound on a message's size |
| One pair of keepers for all, so that any prefix of a journal is consistent | not tried | No stamps at all, but every byte of mail goes through one process |
| Mail goes through both keepers in turn | not tried | Six hops for a round trip: over 500 µs |

The prototypes had one process for both keepers, so a real version may cost 0.2 to 0.5 µs more.

**When may output leave?**

| option | verdict |
|---|---|
| When all that it depends on is synced, by exact tracking | The first design. Keepers must trade the graph, 120,000 edges a second, and rebuild it after each failure. Acknowledgements between kernels need a second level. Under the day everything depends on everything within milliseconds, so the same journals are synced anyway |
| The same, with a vector of journal offsets on each message | Bounded, but an offset means nothing once its keeper has restarted |
| **When all that was committed before it is synced** | **Chosen.** Whatever an entry depends on was committed before it, so real time stands in for the graph. It was first rejected because one blocked kernel would hold up every client, and idle kernels would be woken. Neither is so: on one host any process can sync a stopped one's files, and only keepers are asked |

**Who decides what survives a loss of power?**

| option | verdict |
|---|---|
| The instances, as they recover | One stopped instance keeps every kernel from starting (variant `online-rollback`). Kernel B's disks look the same whether A's entry was synced and shown, or lost. So without A it can neither keep nor drop what it took from A |
| Each kernel by itself, from a mark in its own log | Two syncs in a row for each output, and still wrong: B's mark can be synced and A's not |
| One synced record with a position for every kernel | Right, and needs no stamps. But two syncs in a row, and whoever holds the record can block all output |
| **`up`, from the files** | **Chosen.** Files can be read whichever processes are stopped |

## 3. The rules
A *position* is (term, index), with the epoch in the term, ordered as Raft orders logs. An entry is *saved* on a seat when it has been
written to its file. Between hosts with `power`, it must also have been synced. It is *committed* when a quorum has saved it or a
later entry in that entry's own term. It is *stable* when a flush that began after its commit has ended.

| chip | saved means | the gate | after a reboot |
|---|---|---|---|
| one host, `power` | written | waits for a flush | rollback |
| many hosts, `power` | synced | open | as today |
| `crash` | written | open | as today |

### Committing
- **C1.** A leader writes an entry to its own log before it sends it. It runs the window at once. The limits of `spec/windows -ahead`
  stay: inherited windows and a term's first wait for that one's commit, and a leader that loses its term drops its machine.
  An acting leader is a leader like any other. A window that is to be saved still waits for its commit.
- **C2.** The leader chooses a *path*: Raft ids that with its own are a quorum of the voters. During a joint change they must be a
  quorum of both sets. A learner never counts. The leader puts itself on a path only for an entry that it has saved. The entry goes
  along the path, and mail follows it, in the same write if it is ready. With three seats a path has one relay, with four or five two,
  and with six or seven three. The product should use no path while a change of members is uncommitted or joint, and rely on C6.
- **C3.** A seat appends an entry without Raft only if the frame names its present id, the frame's term is the seat's current Raft
  term, the entry is a window, and it follows the very end of the log. Anything else goes through Raft. Any seat may forward a leader's
  entries to another, unchanged and under that leader's id and term.
- **C4.** A relay passes mail on only if, at that moment, the frame names its present id, its Raft term is the stamp's term, and it has
  saved the entry at the stamp, by term and index. The last relay sends it to the receivers. Otherwise it drops the mail, which the
  channel repeats. Mail that has passed this test may be held, to go in a batch.
- **C5.** Before Raft gets any message, tick or order to campaign, it is fed the entries that C3 appended. Until then its `Storage`
  must not show them. Reports to a recovery or a flush go by the log, not by Raft.
- **C6.** A leader that knows an entry to be committed may send its mail directly. That is the way for repeats, large messages, a chip
  with one seat, and whenever there is no path.
- **C7.** Each batch of mail has a *stamp*: a position of its sender that is no earlier than any entry which its messages rest on.
  That is the last entry that the engine had been given when it made them, or the entry with a file's verdict that they waited for, if
  that is later. Mail that is sent directly may have the leader's commit position. A window records, for each kernel whose mail it takes,
  the greatest stamp of that mail.
- **C8.** A restarted seat keeps its old log until it has a synced one that ends strictly after it. A learner syncs before it
  acknowledges, so a seat that is `up` again has made good its disk. A log's generation or a journal's segment is removed only when
  what replaces it is synced.

Acknowledgements and digests between kernels stay as they are. A sender forgets a message when its receiver has *committed* it,
because after a loss of power the sender's replay makes it again. G3 is what makes that true.

### The gate
- **G1.** Whatever shows a kernel's state outside the logs waits until the last entry that it shows is stable. A flush that was already under
  way when that entry committed does not count. A new leader takes only its checkpoint for stable.
- **G2.** That is every frame to a client: output, statuses, a new attachment, its expiry, and the acknowledgement of input. A folder's
  server is a client. So is the removal of a file that only an earlier state could read. Counters, `status` and the news of a halt promise
  nothing, and do not wait. A client's *input* waits for no flush.
- **G3.** No log names a checkpoint, and none is offered to a backup, until a flush has ended that began after its ledger was complete,
  outboxes included. It also waits for as long as its kernel has a rescue copy (F7).
- **G4.** Where saved means synced, or nothing is ever synced, a committed entry is stable at once. The same code runs, with no flush.
- **G5.** A flush also serves an entry of the leader's own term that had been proposed before it began, once that has committed and a majority
  is known to have synced a log that ends at or after it. [the-gate.md](the-gate.md) has this, and where the code differs from F1, F7 and R5.

### A flush
- **F1.** Any instance may coordinate a flush, and several may be under way. Each has a number, which with the coordinator's random id is never
  used again, and only answers with that number count. Usually the leader sends the request along the path, and the last relay begins
  the flush when the request passes C4. If it hears nothing, the leader coordinates one itself after the commit.
  The coordinator asks every keeper, or every instance if there are no keepers.
- **F2.** An instance that is asked notes where each of its logs ends. Only a *settled* seat may report that: one that knows of a
  committed membership in which its present id votes.
- **F3.** It forwards the entries that it has relayed to the seats that are also asked and lack them. It then syncs beside its loop, and
  reports where each log ended when that sync *began*. It syncs and reports again when entries arrive that a coordinator still needs. With
  nothing unsynced it answers at once. An instance whose sync has failed reports nothing more.
- **F4.** A flush ends when every kernel is covered, in one of two ways.
  - A majority of its seats has reported by F2. The greatest of those ends is the *target*. As many different disks as make a majority
    each have a synced log that ends at or after the target. An empty target needs none. The log of a seat that is not settled should not count: it may be of another history.
  - The files of **all** its seats have been synced, or copied by F7, by calls that began after the flush did. They need not be settled, and a seat with no files counts as synced.
    So a kernel that is recovering, or has been refused, holds nobody up.
- **F5.** For a kernel that is not covered within about 20 ms, the coordinator asks its own instance too. It does so from the start while
  one of its keepers is known to be silent.
- **F6.** After about 200 ms it starts a *rescuer*, a child process that syncs the files and folders of the silent seats. It is a process of
  its own because no instance may have open a file that another can write. The rescuer may also report for a seat, by reading
  its log, if the supervisor's memo shows that the seat was settled and that its disk is not old. It stays while it is needed.
- **F7.** If syncs hang, the rescuer copies the log, from its checkpoint on, into the folder of an instance that has no seat of that kernel, or a
  spare folder of the chip, and syncs it there. Each copy that F4 counts is in a different folder, and is replaced only by a greater log.
  Copies are removed when a later flush has covered the kernel without them. Until then its instances are not `up`.

The times are advice. They stretch with the host's lag, and no safety rests on them. Apart from flushes, a relay forwards its
entries and feeds Raft every 25 ms, and an instance syncs when it has 1 MiB unsynced, so that no flush has much to write.

### The rollback
- **R1.** A seat writes and syncs the host's boot id before its first entry. A clean stop syncs and seals only seats of the present boot. Before it
  starts any instance of a chip that has none running, the supervisor looks at every seat. If one is unsealed and of another boot, it
  takes the locks of all folders and rolls back. In a running chip such a seat is one bad disk, as with `crash` today.
- **R2.** Each record says how far its file was known to be synced, and a short record follows each sync. In a file of another boot, the
  first record that is not whole ends the log. That is damage only if a later record or a label says that it had been synced. Any sectors
  of an unsynced tail may be missing, not only those of its last record.
- **R3.** For each kernel, set aside the disks of another history (`forksAmong`), and take the greatest of the other logs and of all rescue copies.
  If a majority of any kernel's disks is known to be bad, refuse, name them and write nothing, as `up` does today.
- **R4.** An entry is an *orphan* if it has a stamp that the sender's chosen log does not hold, by term and index. A stamp at or before the
  sender's checkpoint is held. End each log before its first orphan, and repeat until there is none.
- **R5.** If that would remove an entry that a checkpoint covers, or that any log knows to be stable, refuse: more than one disk was old.
  For this each window records its kernel's last stable index, and a coordinator appends the targets of a flush to its own log when it ends.
- **R6.** Choose an epoch above all that were read, and a random name for it. Give every readable seat the merged lineage with that epoch.
  In the same synced record, give each seat that holds the entry of the chosen log's checkpoint the rest of the chosen log, and after it an
  empty entry of the new epoch. Any other seat keeps its log, and catches up later. Doubts stay. The record has the present boot id.
- **R7.** Only when all that is synced, remove the rescue copies and start the instances. They recover as they do today. If
  the power fails sooner, the next `up` begins again at R1. It may choose otherwise, and nobody has seen the first choice.

### Why it holds
An entry's predecessor and the entries at its stamps were committed before it. So what is committed at any moment has no orphans.
A flush puts all of that on a majority of disks, and every log that ends at or after a committed entry holds it. So with one bad
disk R3 finds it all, and R4 removes none of it. Whatever else R4 keeps is a history that could have happened.

## 4. The cases
| case | what happens |
|---|---|
| A keeper's journal is ahead of Raft | C5. To Raft it is a network that delivers late |
| Late frames, a leader that wakes | Its mail goes only through relays, which check the term. If none has heard of a later term, the path is a true quorum |
| Three seats are killed and one disk is lost (c4) | The entry is in two files before any mail leaves. Nothing rests on a socket's queue, and there is no rollback |
| The entry that cut a window is dropped | The window runs in full. It makes the same messages first, and then more |
| The entry that let a window run in full is dropped | An older entry that cuts it can come back in its place. So mail from the rest of the window has the later stamp (C7) |
| A verdict on a file is dropped | All that showed the read has the verdict's stamp, and goes with it |
| Checkpoints and outboxes | G3: every receiver's log has the messages that the outbox has left out |
| Digests | No kept entry has a message that its sender will not make again. So a peer that knows of more still means lost history, and still halts the kernel |
| A client outlives the host | It has seen only stable output and acknowledgements. It sends the rest of its input again |
| A restored backup | Each rollback is in the lineage, so a disk of the history that was given up is one bad disk |
| Five seats | A path has two relays, and a flush needs three reports and three copies |
| Under eight kernels | Every instance is a seat of every log, and can relay. The path should end at the mail's receiver, so that a message takes one hop on three kernels, two on four or five, and three on six or seven. One or two kernels have one seat each, and use C6 |
| Many hosts | Hosts lose power apart while others run on, so mail waits for the sync. The leader sends the entry before its own sync and the mail after it, so the syncs overlap. A relay syncs beside its loop, once for all that came meanwhile |

### The two cases of liveness
**Both holders of an entry are out.** Today that blocks the kernel and whatever needs it. A flush would spread that to every client. If they are
dead, stopped or cut off, F6 syncs their files. If their syncs hang, F7 copies them: an unsynced byte is in the host's cache, so it
can be read. A copy on any disk will do, only because the rollback reads all disks. Closed, for every set of stopped processes and hung syncs.

What remains is two of a kernel's three disks failing at once, where at least one can be neither synced *nor read*. An entry may then be
nowhere else, so no design could make it durable, and running kernels may have its mail. All output waits until that disk answers.
Today only those who need that kernel wait, so this is a loss. It is outside the promises, which allow one bad disk at a time, and no answer is wrong.
`TestTwoSealedDisksHoldUpOutput` shows it. With one such disk and another seat stopped, the rescuer needs the memo, and so a living supervisor.

**A kernel cannot be recovered after a reboot.** The rollback needs no instance, so one that is stopped, dead or cut off then blocks just what it
blocks today. It needs a majority of each kernel's disks not to be known bad. Without that `up` refuses today too. Closed.

**One guard is narrower.** Two old disks of one kernel are outside the promises, but today a peer that knows of more messages halts it. After a loss of
power that looks like an orphan, and only R5 tells them apart. Its records of the last flushes may be lost with the power. So two copies
that lack only what those flushes covered are now accepted in silence. With no reboot the guard is as it was.

## 5. What the models found
`relay` is one group with real elections and frames that arrive at any time. `stable` takes its result for granted, and has several kernels,
flushes, losses of power and bad disks. Their tests take 26 s of CPU. To see a counterexample:

    go run ./spec/stable -coarse -takeovers 1 -variant stamp-inherited

| rule | wrong variants, each with the steps of its shortest counterexample |
|---|---|
| C2 | `learner-relays` 8, `half-joint` 9, `one-relay` 6. In the first two, a restarted seat has forgotten its vote, and relays for a deposed leader |
| C3 | `cached-term` 9: a seat that has voted goes on appending for the old leader |
| C4 | `any-term` 9, `index-only` 8, `any-id` 8, `unwritten` 4 (which is c4), `hosts-unsynced` 3 |
| C5 | `vote-unfed` 7, `feed-late` 7, `report-unfed` 8 |
| C7 | `stamp-index` 12: a deposed leader's entry comes back at the same index. `stamp-no-verdict` 11, `stamp-inherited` 12 |
| C8 | `drop-old-log` 10 |
| G1 | `no-gate` 10, `own-log-only` 17, `join-flush` 20 |
| G3 | `early-checkpoint` 11, `late-outbox` 15, `rescued-base` 22 |
| F2, F4 | `learner-reports` 9, `one-report` 10, `one-copy` 13, `proxy-majority` 12: the two that were synced are not the two that had the entry |
| F6, F7 | `no-proxy` 8, `no-rescue` 10: the flush never ends |
| R1, R3 | `online-rollback` 6, `no-lineage` 22, `ignore-rescue` 14 |
| R4 | `no-rollback` 11, `one-pass` 16, which needs three kernels |
| R6, R7 | `truncate-only` 15: an entry that survived on one disk by luck is shown, and that disk is lost. `early-start` 12. `no-epoch` 30: an orphan comes back with a disk that was unreadable, after its sender's checkpoint has passed its stamp |

**Wrong guesses.**
- The first design let a checkpoint through on a flush that had used rescue copies. The search lost an entry that a client had seen: no seat held
  the checkpoint's entry, so the rollback could write the log to none, and then removed the copies. G3's last sentence is the fix.
- The rollback first had a pass that fenced every seat, as a recovery has. The variant without it held. A disk that one attempt has written
  and the next could not read has another lineage, and is set aside. So the pass went.
- `relay` first let a restarted seat overwrite its log, and then let it drop the old one when the new one was *as* long. Both lost an entry to a
  deposed leader. Today's rule, strictly greater, is needed to the letter.

**The bounds that hold.** `-larger` was run once, and took 18 minutes of CPU with the usual bounds.

    go test ./spec/relay ./spec/stable -v -timeout 1h -run Holds -larger

| model | bounds | states | run |
|---|---|--:|---|
| `relay` | `-terms 3` | 196,054 | always |
| `relay` | `-log 3 -restart` | 2,212,854 | always |
| `relay` | `-restart -flush` | 1,114,865 | always |
| `relay` | `-seats 5 -log 1 -flush` | 546,983 | always |
| `relay` | `-log 3 -restart -flush` | 46,734,897 | `-larger` |
| `relay` | `-log 4 -restart` | 43,365,616 | `-larger` |
| `relay` | `-terms 3 -restart` | 9,217,225 | `-larger` |
| `relay` | `-terms 3 -flush` | 2,264,434 | `-larger` |
| `relay` | `-terms 3 -log 3` | 5,207,704 | `-larger` |
| `relay` | `-seats 4 -restart` | 1,776,318 | `-larger` |
| `relay` | `-seats 5` | 2,449,782 | `-larger` |
| `relay` | `-seats 5 -log 1 -restart -flush` | 6,006,073 | `-larger` |
| `stable` | `-empty` | 288,058 | always |
| `stable` | `-small -empty` | 201,181 | always |
| `stable` | `-hosts -empty` | 14,946 | always |
| `stable` | `-kernels 1 -entries 1 -seats 5 -empty` | 86,828 | always |
| `stable` | `-kernels 1 -entries 1 -takeovers 1 -empty` | 52,639 | always |
| `stable` | `-kernels 1 -entries 1 -stalls 6 -sealed 1 -empty` | 303,892 | always |
| `stable` | `-coarse -kernels 3 -entries 3` | 522,569 | always |
| `stable` | `-coarse -takeovers 1` | 185,651 | always |
| `stable` | `-coarse -checkpoints -verdicts -empty` | 108,406 | always |
| `stable` | `-coarse -seats 5 -small -empty` | 367,338 | always |
| `stable` | `-coarse -losses 2 -empty -old -unreadable` | 774,041 | always |
| `stable` | `-coarse -kernels 1 -losses 3 -checkpoints -backup -empty -old -unreadable` | 1,143,270 | always |
| `stable` | `-entries 3 -empty` | 10,835,487 | `-larger` |
| `stable` | `-takeovers 1` | 15,869,023 | `-larger` |
| `stable` | `-checkpoints -verdicts -empty` | 4,101,728 | `-larger` |
| `stable` | `-losses 2 -empty -old -unreadable` | 4,135,032 | `-larger` |
| `stable` | `-stalls 2 -empty` | 182,461,872 | `-larger` |
| `stable` | `-hosts -seats 5 -entries 2 -empty` | 922,717 | `-larger` |
| `stable` | `-hosts -entries 3 -takeovers 1` | 4,860,270 | `-larger` |
| `stable` | `-kernels 1 -entries 1 -stalls 2 -takeovers 1 -empty` | 6,900,949 | `-larger` |
| `stable` | `-kernels 1 -entries 1 -stalls 2 -losses 2 -checkpoints -empty` | 7,087,807 | `-larger` |
| `stable` | `-coarse -kernels 3 -entries 4` | 15,720,318 | `-larger` |
| `stable` | `-coarse -takeovers 2` | 4,074,073 | `-larger` |
| `stable` | `-coarse -losses 2 -takeovers 1 -unreadable` | 4,034,330 | `-larger` |
| `stable` | `-coarse -losses 2 -entries 3 -checkpoints -unreadable` | 19,610,338 | `-larger` |
| `stable` | `-coarse -losses 3 -backup -empty -old -unreadable` | 17,393,465 | `-larger` |

**Not modelled,** and so for the simulator to test: the bytes of a torn file (R2), the trigger and the refusals (R1, R3, R5), memos, the
removal of rescue copies in a running chip and their lineage, a seat that rejoins and a second bad disk after it, two bad disks among
five, six or seven seats, seats that move, two flushes at once, and all timing. In `stable` a checkpoint is known to all seats at once, and progress
means that some step of a flush can always be taken. `online-rollback` only restates the argument of section 2. That the two models
and `spec/windows` fit together is argued, not checked.

## 6. The cost, by arithmetic
An idle hop is about 90 µs, with its share of the work (510-580 for six).

| | today | new | floor |
|---|---|---|---|
| an idle round trip | 1,900 µs | four hops: **340-390** | 160, with no commit. Four hops is the least if another process must write each entry |
| the same on 3; 4 or 5; 6 or 7 kernels | | 180; 360; **540, a miss** | |
| the commit's CPU for a window | 410 µs, if all of the 5.8 µs a change is counted | two busy hops, two appends and a guess of 5 for Raft's batch: 36-53 | 31, without Raft |
| the same for a change, at 71 to a window | 5.8 µs | 0.5-0.7, and 1.0-1.3 by the prototype | 0.4 |
| a stamp | | an index in each batch, which has its term already. In a window about 8 bytes for each sender | |
| the gate, idle | one synced commit: 0.9 ms | six hops and a sync: 0.9 ms | two hops and a sync: 0.5 |
| the gate, under the day | 9 ms | one and a half syncs, and the hops: 2.8 ms | 1.5 |
| a flush's CPU, with eight busy keepers | | 8 to 16 syncs and 24 frames: 1.6-2.7 ms | |

**The day does not reach 5 µs by this alone.** It comes to 9.2-9.5. The 8.2 that is not the commit must fall to about 4.

**Live folders.** A create or rename is two hops to the gateway, the gate, one hop back from the server, and two to the guest. That is eleven
hops and one sync: about 1.3 ms idle and 3.3 under the day, plus the host's own call. Today it is three synced commits: 2.9 and 27 ms. So one
process makes at most 750 a second, or 300 under the day, and many processes share each flush. The sync cannot go: the host's folder would
then show a change that the chip might forget. Back-to-back flushes cost up to 0.8 of a core for syncs (eight keepers, 0.15 ms in each 1.5), and 0.15 for each
coordinator's frames. So output that no guest waits for, such as stdout into a file, should ask for at most one flush in 25 ms.

**Stalls.** A lost leader delays no flush, since both keepers answer. A paused keeper delays mail and flushes by about 20 ms, until paths change and F5
applies. While it is away each flush asks its 64 kernels' own instances, and costs up to 11 ms of CPU. Two lost seats cost 200 ms once. A paused leader still
takes 1.5 s to notice, and its replay up to 2 s at 256 kernels, which overlap. So 2 s needs a shorter period of checkpoints too. This design does not help there.

**A rollback** reads each log once, writes the tails, and syncs once for each instance. R4 is linear if each sender has a list of the stamps that name it.

## 7. What was built
This section covers C1 to C8. Package `commit` has the rules as pure functions (`path.go`), and `replica` acts on them
(`ahead.go`, `append.go`, `shipping.go`, `relay.go`). Its parts share only `Mode` and `Stamp`.

### Where it differs from the design
| planned | built | why |
|---|---|---|
| One `Core` with a `Ready` of writes, frames and tickets | Pure predicates for the path. The gate and the rollback are types of their own | A `Core` would have held a second copy of each seat's term, members and log, to be kept equal to Raft's. `cached-term` is that very bug |
| Output is held until its commit, and copied to an escort meanwhile | Mail enters its channel at once, and a link counts how many of its last messages are *early* | One queue, one way of repeating. The price: a deposed leader may hear of a digest that its early mail contradicts, so only committed mail can halt a kernel |
| The entry travels along the path | The leader ships it to each relay, and a relay keeps mail that has overtaken its entry | Paths differ by receiver on a small chip, and only the leader knows what each seat has been sent |
| Relays forward entries and feed Raft every 25 ms | Only for a flush. Otherwise the leader's chores send the third copy within 200 ms, as before | That needs no wake-up of its own. Raft is fed then, or at 512 entries or 256 KiB |
| A keeper holds mail until just before its receiver's window | It passes mail on at once, but itself reads what is not urgent only every 2 ms | A receiver with slack already leaves mail unread, so holding saves no wake-up. With eight keepers it gets 0.4 messages a window from each, so it saves few writes either |
| The spared disk goes, and between hosts mail follows the leader's sync | It stays, for chips with keepers on many hosts. There mail waits for both keepers' answers (C6) | Otherwise every kernel would sync every window, where a keeper syncs once for many ([keepers.md](keepers.md)). A path of both keepers is no fewer crossings than C6, and is not modelled. Not timed both ways |
| Eager and lazy backups go, and so does the journal's barrier | Both stay | The eager ones are the usual path. The barrier is C4's "has saved" for free, and with `SyncBeforeOutput` it waits only for a write |
| A sync between hosts runs beside the keeper's loop | It is on the loop, as before | Not done |

Gone: `escort.go`, `RunAhead`, committing before running, `frameExpedite`, `frameHurry`, and Raft's messages at leisure. Stand-ins, and windows with a client's input, run ahead too.

**Acknowledgements.** A relay answers at the second tick of 10 ms, or with other mail for that instance, on the lane for which a kernel with slack does not wake.
A leader asks for an answer at once when something waits: output, a checkpoint, large mail, or half of its 128 windows or 1 MiB in flight.

**A lost relay.** One that owes an answer for 40 ms has *lapsed*. The links whose last stamp it had not acknowledged send their whole queue again, directly, once another seat has committed it.
If it stops after it has answered for an entry and before it has passed on that entry's last mail, and no other window follows, only the channel's poke finds that out, after 400 ms.

### What each change gained
A quarter of the day (64 kernels, 8 cores of a shared virtual machine). Other work kept the load between 20 and 140, and the same binary took from 6.2 to 9.0 µs. So only
figures in one row were taken in turn, and counts are the better guide.

| change | before | after |
|---|---|---|
| The path, with `crash`: a hop on 16 kernels; on 3 | 197; 64 µs | 125; 33 µs |
| The path and the gate, with `power`: a hop on 16 kernels | 471 µs | 114 µs, so a round trip is **230** (separate runs) |
| The same: the day, in µs a change; p99 of a create | 11.4; seconds | 6.2 to 9.0; 80 to 150 ms (separate runs) |
| The same, with all below and others' gains: `bursty`, in µs a change; calls within 50 ms | 47.5; 45% | 33; 79% (separate runs) |
| The path on three hosts of one machine, the day flat out: `power`; `crash` | 404,000; 702,000 changes a second | 617,000; 1,013,000 (one pair each, with others' gains) |
| Keepers read at a tick: their wake-ups a second; µs a change | 10,600; 8.8, 9.0 | 2,800; 8.8, 8.9. A create's median rose by 2.5 ms |
| No frame for hurrying, one report a window, windows' memory used again: a leader's steps a window; µs a change | 3.5; 7.8, 6.8 | 2.4; 7.65, 6.4 |
| A kernel with no slack ships its entry before the window has run, not in one write with its mail: `bench calls` on 16 kernels, turns a second through pipes; through `epoll` | 3,800, 6,800; 2,300, 2,500 | 8,600, 8,100; 3,900, 3,800. The relay wakes while the window runs |
| Mail for a kernel with no slack takes the urgent lane, which saves two calls of `epoll`: a hop on 16 kernels | 85, 87, 84 µs | 87, 76, 81, and nothing in `bench calls`. Not kept |
| Sleeping Go's monitor for 40 ms, not 2 | 8.8, 8.9 | 8.5, 8.2. Not kept: the cause was a slow system call on the loop ([outside-the-commit.md](outside-the-commit.md)) |

The tick saved less CPU than guessed (0.1 µs for 0.25), since a keeper's cost is in its writes. It stays because each wake-up also preempts a compiler.

Beside the quarter day, builds made 19,000 to 24,000 jobs an hour, with all of the day made and a p99 of 130 to 480 ms. One run of four, at a load of 130, had a p99 of 2.7 s and no build that ended in time.
Under the day alone, the longest wait was 139 ms with a keeper paused for 4 s, 141 with one killed, 128 with a kernel's own instance killed, and 1,417 with that paused.

### How far from the roofline
Microseconds of CPU for one window of the day, which had 53 changes and cost 412 in all. One profile, on a slow minute.

| | leader | keeper | floor, with warm caches |
|---|--:|--:|--:|
| writing the entry: in Linux; in Go | 7.5; 6 | 3; 4 | 3 |
| sending: one write, and a keeper's 2.7 | 6 | 9 | 8 |
| reading the entry and its mail; waking for them | | 3; 3.5 | 3 |
| coding and routing them | 8 | 12 | 2 |
| Raft; hearing of the commit | 3.5; 3 | 2 | 0 |
| **the commit** | **34** | **37** | **16** |
| what a window needs anyway: waking, reading mail, proposing | 65 | | |

So the commit is 71 µs a window, or 1.3 a change, of which some 10 µs of sending would be paid without it. It was 5.8. No function has more than 2 µs: the rest is cache misses.

### What went wrong
- **Pokes for early mail.** On a network of 3 s every link poked its peer for mail that could not have arrived, and the simulator counted 40% more frames. A link's first poke now waits for the commit.
- **Two lanes reorder.** With the tick, an urgent append can overtake one that went as mail. Such an append is kept for 10 ms, and the poller reads mail first. The first version took the next kept append
  while Raft still had a `Ready` for the last, and keepers panicked under load. The simulator missed it, since its toy had neither slack nor urgent mail. Now it has both (`TestAppendsOutOfTurn`).
- **A small minority ran on.** A chip of up to seven kernels has no roll calls, and had relied on the wait for a commit to stop the minority side of a cut. With 128 windows in flight, guests there
  ran for seconds, or until the next checkpoint, though nothing showed. No test saw it; a reading of the promises did. A leader now stops proposing when a window has been in flight for 300 ms.
- **A refused relay told nobody.** A sender used to learn from its own socket that an instance was dead, and hunted for the kernel at once. Through a relay its first mail to a kernel that had moved waited
  for a poke. A relay now tells its leaders of a connection that is refused or closed.
- **A thread that spins on the clock** asks for a window every 256 readings, and only the commit had limited that. A window for a timer alone now comes at least 50 µs after the last.
- **Channels have no causal order, and the old commit hid that.** A message that a third kernel's answer had caused was a whole commit behind a direct one. Now it can win. `IN_DELETE_SELF` was lost when a
  close's question overtook the holder's word to the file's home; the home now asks the file's users first. Other such races in the kernel would be as much more likely.
- **Chaos does not find `cached-term`** in some minutes of seeds: a leader must return within the millisecond between a vote and the winner's first append. A sweep over an election's events does.
  It found `unwritten`, `one-relay` and `stamp-no-verdict` only once in some hundred seeds, so each has a script too.
  `any-term`, `any-id` and the variants for learners have only the model and `commit`'s own tests.
