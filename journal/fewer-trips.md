# Fewer round trips for a busy thread, and longer windows

## The problem
A change of the day cost about 9 µs on EPYC, and [local work had stopped paying](halving-a-change.md): the profile is flat, and most of it is cold caches. Longer windows make all of it cheaper,
but a thread gets only one round trip for each window. The busiest could just keep up at 13 ms, and more slack only had them hurried.

**The busiest threads now need 23 round trips a second for 39, and windows are 20 ms. That saves about a tenth of the day's CPU, which is not the half that was wanted.**

## What a thread waits for
A throwaway build counted messages by type ([count.go.in](experiments/fewer-trips/count.go.in)). These are of an eighth of the day on 32 kernels, a second, and repeat to about 2%.

| | waits of the thread | messages, before | now |
|---|---|--:|--:|
| a create in a process with one thread | 1 | 4,400 | 4,400 |
| a create far from its table: descriptor, name, close | 3; now 2, of which one has three hops | 3,190 | 2,620 |
| a trade with another kernel: the mailbox, the region | 2; now 1 | 2,380 | 1,200 |
| a move | 0 | 690 | 690 |

Only half of the trades need a message, since a thread as often finds its own region in the mailbox. So a busy thread makes 7.5 creates and 8.4 such trades a second.

## A model of the windows
Timings on a shared host scatter by more than these changes gain, so the choices were made on a queueing model of the full day ([windows.go.in](experiments/fewer-trips/windows.go.in)).
It has the threads, their round trips, the slack and the keepers' tick, and work costs nothing in it. For the old code it gives 21,500 windows a second and a p99 of 123 ms, where calm runs had 22,000 and 126.

| thousands of windows a second; p99 of a create, ms | slack of 13 ms | 20 | 28 | 40 |
|---|---|---|---|---|
| as it was | 21.5; 123 | 20.3; 135 | 22.1; 148 | 23.9; 166 |
| with enclosures | 20.4; 121 | 17.6; 133 | 18.0; 148 | 19.6; 168 |
| and escorts | 19.6; 118 | **15.1; 132** | 14.1; 150 | 15.2; 169 |
| and a patience of 50 ms for 100 | 22.5; 79 | 19.5; 94 | 20.1; 104 | 20.6; 128 |

So neither protocol gains much by itself, and nor does more slack. A patience of 70 ms at a slack of 20 gives 16.8 and 111.

| what lost in the model, at 20 ms | |
|---|---|
| Hurry only the answer, from 50 ms behind, and both ways from 100 | 16.4; 121. A shorter patience does better for those windows |
| That, and a short slack for a home with many inputs | 16.4; 116 |
| A shorter patience for a thread that has lately been hurried | 16.1 to 18.0; 125 to 128 |

Most of the hurrying that is left is for the few dozen busiest processes with one thread, which make up to 70 creates a second. [Each needs its round trip](creating-afar.md#a-random-name-needs-its-round-trip).

## What was built
**Enclosures** ([vm/enclose.go](../internal/kernel/vm/enclose.go)). A kernel whose small ranges others have been unmapping looks through each page that it passes to a partner. It lends the ranges that the page points to,
in the same message. The borrower protects and unmaps them alone, and the news rides on the next page that goes the other way. Mappings that meet are joined, so the size is that of the last range taken over.
A wrong guess costs the maker a recall, and doubles the chances that are let go.

**Escorts** ([caps/escort.go](../internal/kernel/caps/escort.go)). The request for a name goes by way of the table's home, which sets the lowest descriptor aside, and passes it on. An open with no descriptor still makes nothing.
The walk to the directory now comes before the descriptor, as it always did for an open that creates nothing. Two orders are lost on the detour:
- The recall of the descriptor can overtake it. So the recall names the escort, whose kernel gives the descriptor back ahead. A fork must not wait for a shard.
- Later messages can overtake the request. So it cannot say that its sender has dropped the name's grants, and a kernel that has one goes the old way.

**Long slack** ([cores/slack.go](../internal/replication/cores/slack.go)). On a full host the slack goes from 13 ms to 20, while under 30% of a kernel's windows are hurried. At 60% it is 13 again.
A fixed 19 ms had lowered `bursty`'s calls within 50 ms from 83% to 77% in one run, and saved it nothing: most of its windows are hurried.

## Measured
*Pairs* are two chips of 16 kernels at a sixteenth of the day, at once on the same four cores of a crowded EPYC host, with the slack of a full one. Wide processes are a smaller part of that day than of the whole.

| pairs, for 12 s | µs a change | windows a second | p50; p99 of a create, ms |
|---|---|---|---|
| with none of the three | 8.10, 7.86 | 1,407, 1,370 | 28; 119, 117 |
| with all | 7.47, 7.27 | 1,119, 1,083 | 38; 131, 130 |
| all but the long slack | 8.23 | 1,303 | 28; 119 |
| beside that, all | 7.68 | 1,073 | 38; 132 |

| `workday` for 40 s on 256 kernels and 32 virtual EPYC cores; one run each | windows a second | messages a change | jobs an hour | p99 of a create | the cores' wait for the host's, of about 150 s |
|---|--:|--:|--:|--:|--:|
| neither protocol | 31,500 | 0.065 | no batch ended | 6.8 s | 192 s |
| both, a fixed slack of 13 ms | 23,600 | 0.054 | 40,800 | 1.4 s | 325 |
| both, 20 | 19,300 | 0.055 | 50,900 | 0.54 s | 119 |
| both, 26 | 21,700 | 0.054 | 34,000 | 8.7 s | 230 |

That host lost one to two cores, and its runs were near the cliff, so only the counts say much. Two more, the first and third rows again, lost three or four cores and did not end in 170 s.

`bursty` at an eighth, in turn on crowded cores, shows no change beyond its noise. Calls within 50 ms were 80.6% without the protocols and 83.1% with them, and 73.3 and 76.4% without the long slack for 70.3 and 81.1% with it.

| what gained nothing, in two pairs each | µs a change | as it is |
|---|---|---|
| A process that arrives shares its table of mounts and its signals' actions with the last that came ([the patch](experiments/fewer-trips/share-on-arrival.patch)). They are 1 KB of a move's 7, and 4 KB in memory | 8.00, 8.15 | 8.01, 8.20 |
| A paced window's slices and its gathering are longer too: 1.1 and 2 ms, for 0.7 and 1 | 8.18, 9.23 | 8.13, 9.29 |

## At full size, in turn
`rookery bench workday --quick --duration 60s --seed 70913` at f6a25199, in [the build with timesheets](where-the-time-goes.md), on 32 virtual EPYC cores of family 25. qemu-user made 20,300 jobs an hour there.
All of the day was made in each run, and every output was right.

| | `--without long-slack` | as it is |
|---|---|---|
| core-seconds that the cores waited for the host's | 14.8, 4.4, 3.3 | 3.5, 1.7, 1.6 |
| **thousand jobs an hour** | 46.7, 55.0, 57.3 | **63.5, 59.2, 64.6** |
| batches, s | 27.1, 24.4; 22.4, 21.3; 21.7, 20.3 | 19.9, 18.0; 20.4, 20.2; 21.2, 16.9, 17.8 |
| thousand windows a second | 22.1, 22.0, 22.1 | 19.0, 19.0, 18.8 |
| p50 of a create, ms | 34, 33, 33 | 42, 42, 41 |
| its p99 | 245, 142, 135 | 152, 151, 147 |
| p99 of the worst kind | 275, 170, 180 | 186, 187, 177 |

**So the long slack stays.** By itself it gains 15% by the medians, and its worst run is 3% above the best without it. The host took more from each run without it, which may be a part of that. A typical call waits a quarter to two fifths longer.

## What was not built
**A close that does not wait.** It is a third of the waits that are left. But the closer may tell another thread at once, and that one's open must get the freed number. So the closer or the opener has to wait.

| who waits, and how | windows for a create and its close |
|---|--:|
| as it was | 3.75 |
| the closer, with an escort | about 3.0 |
| the closer, with the name and the descriptor asked for side by side. That needs a credit against `EMFILE`, and shows the file before its descriptor is taken | 2.7, and one more message |
| the opener, until the descriptors that were given before its call began have come back | 2.4 to 3.1, and one slow kernel holds up all opens |

These are reckoned, not measured. To fence the closer's later effects would have to cover its messages, its pages, its lent names and its readings of the clock, and would hide only the half of the closes that end a burst.
To send each unanswered close along with every message would be about 160 of them on each.

**An enclosure at the first touch,** for a queue that many threads share, where there are no pairs ([the patch](experiments/fewer-trips/enclose-at-a-touch.patch)). By the protocol it makes a region that is read and unmapped one wait for two or three.
On four cores `storm`'s threads stayed on one kernel, so it gained nothing that we could measure: 4,795 and 4,937 unmaps a second for 4,983 and 4,813. Two tests of counts would have to change with it.

## What stands in the way
Of the 85,000 messages a second that the model has, 29,000 are creates of random names in processes with one thread, 39,000 the creates of wide ones, and 17,000 trades. Each of their waits is needed.
The windows cannot be much fewer than 14,000 while a p99 of 130 ms is wanted, since a burst may have six round trips. What a window and a message cost is cold code and data, spread over hundreds of functions.
