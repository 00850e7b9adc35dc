# One memory, and no more than the host has

Each kernel had a limit of 4 GiB, whatever the host had. That was wrong both ways. Four greedy guests on a machine of 8 GiB brought 13 kills by Linux,
since each replay did the same again, and no message named memory. Yet one process could not pass 4 GiB, and the fourth copy of a tree of 1.5 GB got
ENOSPC on a chip of 256 GiB.

## What was chosen
The limit became an allowance. The kernels of a host start with shares of one pool, and one that is short asks the others: one, then two, then four, from a
random place, until it has enough. It asks while it still has a margin, so its threads mostly run on. No kernel is the master, nothing is paid back,
and a chip that stays within its shares sends nothing. The size of the pool is recorded when the chip is made, and a loan is a message, so a replay refuses and kills the same things.

Only this was built. These were set aside by argument:

| option | why not |
|---|---|
| read the host's free memory, and log it as an input | a reading is late, and it cannot say which of hundreds of kernels may have the last gigabyte |
| divide the host's memory evenly, for good | on 256 kernels and 125 GiB that is about 300 MiB each, less than one C++ compiler can need |
| one kernel hands out memory | every large process would wait while that kernel is down |
| place pages on other kernels | see below |

**How it differs from placing pages.** On the real chip a core's memory is its own, and a large process would have to keep pages on other cores and fault
them back. Here the pages stay in the instance that uses them, and only the right to have them moves. On one host that is the same memory, and each page that was sent
would also go through three logs. The price: a report shows none of the traffic that the real chip would have for such a process; one process cannot use
the memory of several hosts; and one kernel's checkpoint, and so its take-over, grows with what it has borrowed. Files that nobody uses [leave the host's memory](large-heaps.md#files-that-nobody-uses).

## When there is none left
The kernel that finds the pool dry is often not the one to blame. So the answers say what each kernel holds. If it is mostly files, the write gets ENOSPC, and lenders keep an
eighth of their shares from files, so that `rm` can still run. Otherwise the largest process of the largest job is killed, on whatever kernel. Nothing is decided while any kernel of the pool
is silent, or while the allowances do not add up, which means that a loan is on its way.

A first version let a write begin whenever the margin was whole. In the simulator, with shares of 4 MiB, one write is larger than the margin, and would overdraw. A write now asks for its own size.

Three wrong outcomes were found later, and `TestBlame` has each.
- Making a file did not wait for a loan. It went by what the kernel had last heard, so it could get ENOSPC just after another kernel had been emptied. It now waits as a write does, and
  no call is refused on answers that are older than the call.
- Inodes were counted once a window, and a lender's own files could take the eighth that it had kept. So empty files could overdraw a kernel, and some process died for it.
- A pipe's bytes counted for nobody. Now the pass that finds the pool dry learns what an open file keeps on average at each home, and the pass that picks the victim charges that for each descriptor.

A fourth came from copies. A file of 5 MiB that four kernels had read filled a pool of 16, and its reader was killed. Now a pass that finds nothing is followed by one in which all drop
their copies of files (`TestCopiesMakeWay`).

Files stay when their writer is killed. So a process that outgrows the last eighth of a chip full of files is still the one to die, as on Linux with a full tmpfs.

## A job's own limits
`--pids` is a count at the job's anchor, asked before each birth. For `--memory`, kernels report a cheap upper bound, in which pages shared after a fork count many times. Only while those add up to too
much does the anchor have the pages counted. Lending a job's quota about as the pool is lent would have been exact, but would have charged every page fault to a job.

## Figures
On 32 cores that were busy with other work. The peak is the sum of all the chip's processes' proportional sets, sampled ten times a second.

| chip | guest | outcome | peak |
|---|---|---|---|
| 8 kernels | one process touches and checks 16 GiB | done in 24 s | 16,926 MiB |
| 8 kernels | one process writes 20 GiB of files, and reads them back | done in 53 s | 21,737 MiB |
| 8 kernels | one `cp -r` writes 15,363 MiB, and a copy is compared | done in 42 s | 18,165 MiB |
| 8 kernels, `--host-memory 2g` | one process grows without end | killed at 1,089 MiB, with the message | 1,156 MiB |
| the same | files until ENOSPC, from two kernels in turn, read back | all right | 1,211 MiB |

A `cp -r` of 21 GiB was stopped from outside when the chip passed 23 GiB, which was all that the machine could spare for it.

Counting pages was not enough. With `--host-memory 1g`, hogs of other things took more than that, since each kernel's tables were still bounded by its 4 GiB. And a hog of pipes was
killed rather than refused, with its innocent parent, since no process is seen to hold a pipe's bytes. On a host that is too small those bounds now shrink too.

| hog | peak before | after |
|---|---|---|
| symbolic links | over 3,000 MiB | 211 MiB |
| folders | 2,077 MiB | 187 MiB |
| open files of `/proc` | 1,926 MiB | 111 MiB |
| descriptors | 1,164 MiB | 152 MiB |

Five eighths for guests is a guess with room to spare, not a measured best: the rest must hold checkpoints as they are loaded, translations, and Go's garbage.

## Pools that follow the kernels
The pools were those of the founders for good. A host that was added brought no memory, and one that was lost left its whole pool to be spent on the others.

The steward now hands kernel 0 new pools as a client's message, so they are in every log. The question was what a kernel does that has more than its new share.

| option | |
|---|---|
| It is overdrawn, and borrows or kills as ever | Not built. The loss of a host would kill guests, and a kernel full of files would kill every process that came. |
| Allowances stay, and only the pools' members change | Not built. Nothing would ever shrink. |
| **It keeps the excess as a debt, which it collects from what others can spare** | Built. Nothing dies of a change, and nothing grows on a host that is over its part. |

`TestRegrouping` found that a borrower in the middle of a pass went on asking its old pool, in the name of the new version. A debt was at first paid only by a task that looked twice a second,
and the next greedy job took the freed memory before it did.

**A wrong guess.** We first followed only changes of members. On real machines one of the last three hosts then failed, which is never removed. Its kernels ran on the two others with their pool, and of four
greedy guests one had Linux kill a keeper. Pools now follow where kernels run while a host is silent or ails. The same again, on 8 GiB machines: eight greedy guests were killed by the chip, with the message, and nothing by Linux.
A kernel whose instance alone has died keeps its pool while a keeper stands in.

## The disk
A chip's memory is often larger than its host's disk, and checkpoints keep every file three times. So a guest that filled `/tmp` filled the disk, and instances failed.

| option | |
|---|---|
| Bound files when the chip is made, by the free disk | Not built. It must assume that nothing compresses: with 45 GB free it would allow 7, where a `cp -r` of 20 GiB of text takes 12. Nor does it see other users of the disk |
| **Leaders claim what their files may still take, and a window says when the claims do not fit** ([room.go](../internal/replication/replica/room.go)) | Built. The objection to a logged reading, that it cannot say who may have the last gigabyte, is met by the claims, which a host's instances add up |

A claim for files that are not yet saved assumes the worst, so writes first wait for a checkpoint to show what they really take. On a disk of 1 GiB and 16 kernels, guests wrote 128 to 192 MiB of random bytes before
ENOSPC: one writer, four, eight from afar, and through stdin. The disk's peak was 655 MiB. We first only put off the checkpoint of a heap that did not fit. But a heap that is filled through a pipe then fills the disk with its log, so that process is now killed.

## Processors
They were shared by job within a kernel, but by kernel on a host. So a job that spun on every kernel left another one kernel's part of the host.

The arbiter of [turns](sharing-the-host.md) knows no jobs, and a kernel may have several. Naming just one of them in a claim would starve the others, and charging each job for its time would need the arbiter to
follow every switch. Instead a kernel claims for a *party*, a hash of the set of jobs that compute there, and parties get equal shares. A narrow job beside a wide one is then a party by itself, also on a kernel that they share.

An instance that waits a second takes a turn unasked. With 128 kernels on 4 cores all of the wide job would have, so the arbiter repeats its word while several parties wait.

| a computation of 0.4 to 0.6 s, on 4 cores, beside a job that spins on every kernel | before | now |
|---|---|---|
| 32 kernels | 10.0, 9.5, 9.7 s | 1.2, 1.2, 1.1 s |
| 128 kernels | 45.6, 45.4, 40.2 s | 1.3, 1.4 s |

Half of the time that is left goes to the spinner on its own kernel. Threads that run for less than a slice take no turns, so a job of very many short processes still gets a share for each kernel.
The third run on 128 kernels was spoilt, and showed a bug: see [carrying-on.md](carrying-on.md#what-it-found).
