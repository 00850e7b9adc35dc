# Trunks, and what else made many hosts slow

[The first runs on real hosts](many-hosts.md) left three things: 1,000 kernels ran a host out of descriptors, the big cores were all on a
quarter of the hosts, and now and then one `ld` held a build up for a minute. These runs were on the same kind of virtual machine: 4 cores
each, 2 ms apart, with a network that goes through tunnels on the machines' own cores. Machines differ by up to a factor of two, and each
sitting had new ones, so compare only within a table. Each figure is one run. [docs/performance.md](8f01c16/performance.md#on-many-hosts) has
the final ones.

## One connection for each pair of hosts
An instance used to call another host's instance through a TLS tunnel of its own. That kept the event loop simple, and a closed socket
meant the same everywhere. But 62 instances that each talk to 938 others on two lanes could need over 100,000 tunnels into one host.

Now `rookery host` is an *exchange* (840309c). Each instance has one socket to it for each lane, and it has one *trunk* to each other host for
each lane. The lanes stay apart for the same reasons as on one host: a checkpoint must not delay a commit, and mail is not worth waking for.
Batching needs no timer: whatever arrives while a trunk is being written leaves in the next write.

What had to be rebuilt is the closed socket, which is all that tells the backups of an idle kernel that it has died. The exchange sends a
notice behind a dead instance's last frames, answers later frames for it with the same, and reports all of a host's instances lost when
a trunk fails. An instance heeds a notice only about those with whom it has had to do. So the survival layer hears what it heard before.
Frames for an instance or a host that is yet to start now wait, as they do on one host, and are no longer answered with a loss.

| `day` on 16 hosts, 2 million a second offered for 5 s | making the processes | offered | flat out | open files of the first host |
|---|---|---|---|---|
| 256 kernels, tunnels | 8.4 s | 94,000 a second | 74,000 | 5,236 |
| 256 kernels, trunks | 4.3 s | 159,000 | 71,000 | about 105 |
| and instances dealt out in turn (7d1c02e) | 4.9 s | 210,000 | 148,000 | 125 |
| 1,000 kernels, tunnels (an earlier sitting) | 28.9 s | did not end | | over 20,000 |
| 1,000 kernels, trunks, in turn (72919f6) | 23.5 s | 165,000 | 97,000 | 265 |

We had expected far fewer packets. The first host sent about 15,000 a second before and 13,000 after, for twice the work: that is only some
hundreds for each trunk, so a write seldom has company. A trunk carries one direction, so we suppose that about half are bare
acknowledgements. Trunks that carry both directions, or that wait a moment for company, were not tried.

The price is that a lost packet holds up all that one host sends to another on that lane, and that the exchange is on the path of every commit.
It runs with the loops' short time slice, so that it gets a core ahead of guests (9ce3816).

## Instances are dealt out in turn
Instance n is on host n modulo their number, so each host has its share of every type of core. The third row above shows the gain for
`day`, whose widest processes have their threads on 64 kernels in a row: those were four hosts, and are now all sixteen.

## The linker again
The first fix kept the balancer from moving a process that is busy with its files. It was not enough: of three builds of 1,336 objects on
16 hosts, two took 176 and 162 s where the other took 74. This time we had every call that crossed kernels recorded with its wait. One `ld`
had been moved, and then spent 102 s on 7,531 seeks and 3,238 reads of one descriptor, whose offset had stayed behind.

So any open regular file now moves with a process that alone has it open (f3b3878). What had kept it from moving was its hold on the inode,
which must not lapse on the way, or a file with no name is freed. Handing a hold over takes a round trip to the inode's home in the middle
of a migration. But nothing needs it handed over: the hold stays where the file was opened, and the close sends one message there. Seeks are
then local and reads come from grants. Writes still go to the kernel where the file was made. None of the 35 builds on 4 or 16 hosts that we
ran in the rest of that sitting had such a tail.

## The traffic was migrations, and not checkpoints
A busy host sent 70 to 100 MB a second, and guests' own code was 22 of the 77% that its cores were busy. We took the bytes for checkpoints.
Four variants ran at once, each on its own four hosts, so their times say little, but their traffic does.

| `build`, 334 objects on 4 hosts | a host's MB a second while busy | seconds |
|---|---|---|
| as it was | 60 to 102 | 55.4, 50.2, 46.2 |
| a checkpoint counts as four times as dear | 57 to 98 | 60.1, 55.7, 61.7 |
| a process must have run 16 times as long to be moved | 27 to 72 | 43.8, 34.9, 38.9 |
| both | 19 to 56 | 50.2, 46.1, 43.9 |

The balancer was moving compilers of 20 MB, and each byte of a move is sent once as a message and twice more as log. 788b6be, made for one
host, moves a large process only after its kernel has been crowded for a while. On top of that, one after another on the same 16 hosts:

| `build`, 1,336 objects on 16 hosts | cold, warm, in seconds |
|---|---|
| 788b6be | 54.6, 44.2 |
| crowded for 16 times as long | 44.8, 38.6 |
| and a checkpoint four times as dear | 45.6, 43.1 |

We kept the second, for chips on several hosts only (9d79fd5). It is the one thing that a kernel knows about hosts. The third was one constant,
gained nothing, and would lengthen a take-over.

## Faults, and the small machine
All the faults of hosts were done three times with trunks, and found nothing: [docs/promises.md](d59d5dab/audits.md#on-real-hosts) has the runs.
The small machine found three things. Resuming caused [false take-overs](noticing-failure.md#a-leader-that-starves-while-its-backups-are-on-time).
The check of limits read only the second version of control groups, and that machine has the first (0f3f40e). And it counted 8 threads for an
instance, where 1,000 had over 9,000 (72919f6). Our first measure of idling gave 0, because it matched no process at all. The true figure is
not 0, and comes in bursts.

## What is left
At b9aa312, 16 hosts finish 3.33 times the jobs of 4, and 32 hosts 5.3 times. What follows was seen earlier, at about 9d79fd5.

A call to another kernel takes about 8 ms on an idle chip, and 25 to 60 ms on average during a build, probably since the kernel that answers waits for a
core behind compilers. A build makes about 50 such calls for each object: gcc's looks at `/tmp`, `getcwd`, `ioctl` on a far log file, and
the writes of a compiler that was moved. So ten builds took 29 to 38 s, from cold, even on 64 cores, where one host needs 9, and only more builds fill more hosts.
The second half of a run is mostly the zlibs, whose `configure` and `make test` are one program after another.
