# The stated target, under faults

[Workloads](../docs/workloads.md) says what Rookery is designed for. That had never been checked whole while things fail.
An earlier try on ten hosts lost three guests of 110 and halted two kernels, and [the rules for memory and disk](who-is-killed.md) have been rewritten since.

## The questions
1. **On ten real hosts of 8 cores,** with 256 kernels, about 128 GiB of guests, a million files in a volume and as many as time allows in a folder, builds in live folders, and a roll:
   does any guest die, any kernel halt, or any answer come out wrong, while one and two hosts lose power, are cut off, destroyed, removed and replaced? And do 1,000 kernels run there?
   No one machine at hand has that memory, and only separate ones lose their disks and their power apart. Ten hosts of 32 GiB are the fewest that hold 128 GiB with two lost.
2. **On one host of 32 cores,** do 256 kernels keep every promise for an hour of faults, with the full day beside builds? The day needs all of those cores.

## The answer to the first
No answer was wrong, and no kernel halted. Where the disks had room, no guest died. Where a removal left them short, two guests of 126 were killed and the chip stayed crippled after the fault had healed.
Both causes were mended during the run, in 96a6c667.

A model ran four chips in turn, on ten virtual hosts of 8 cores, 32 GiB and 7.8 GiB of disk, with the clients on an eleventh. That took 64 core-hours. Other tenants stole up to a fifth of some hosts, so the times are only indicative.
Each chip also had builds in live folders, short jobs, a ledger of appends, locks and renames from moving processes, and a line each second from every kernel. The day was not run beside them.

| | first | second | third | fourth |
|---|---|---|---|---|
| commit | 988056f5 | 4263bdf2 | f554d93e | f554d93e |
| kernels, minutes | 256, 18 | 256, 15 | 256, 4 | 1,000, 1 |
| guests' heaps | 128 GiB in 126, of which 3 GiB do not compress | 128 GiB in 130 | as in the first | 120 GiB in 120 |
| free on the disks before a removal | about 4 GiB | 5 to 6 GiB | 5.5 to 6 GiB | |
| faults | power on one and on two; a cut of one; two cut off for 60 s | a roll; one destroyed and one off, both removed, replaced and taken in; `hosts remove` and `add`; power on two and on all | two cut off for 60 s | power on two |
| heaps that were right in every page | 120; **2 killed** | all | 121 | all |
| files in a volume, all read back | 1,024,000 | 1,024,000 | 1,024,000 | 1,000,000 |
| files in a folder, read back by its host | 200,000 | 500,000 | 100,000 | |
| builds and short jobs | many failed with `ENOSPC` | 142 and 764, all right | 59 and 193, all right | 14 and 60, all right |

The heaps that are missing from those counts move every 40 s, and were still fetching their pages when the chip was stopped. Their samples were right until then.
The first chip's ledgers lost their writers to `ENOSPC`, and each had one line more for each writer than it had reported. The others' were exact.

### What did not hold
- **A short disk silenced keepers, and kept hosts out** (ke1). A seat that was short of room added up its host's claims at every step, which took 69% of eight cores.
  Two hosts that had come back stayed `joining` for twelve minutes, until all guests had been ended. On one machine a short disk made light work five times as dear, and with the fix 1.8 times.
- **Guests were killed for the room that a lost host's seats had taken** (ke2). On one machine that came in five runs of five, and with the fix in none of two.
  In the third chip both hosts joined within a minute of the cut's end. But its disks never became short, so **the fixes have not met that state at full size.**
- **A kernel stood for 83 s as a replaced host joined** (ke3), once, in the second chip. It went through a recovery with no fault in force. The cause is not known.

### Stalls
The longest silence of any kernel, in seconds:

| fault | 256 kernels | 1,000 |
|---|--:|--:|
| one host loses power, or is cut off for 14 s | 14, 9 | |
| two lose power | 15, 30 | 14 |
| all lose power | 40 | |
| two are lost and removed | 43, 13, 64 | |
| a host joins or is drained | 10 to 25, and once 83 | |
| a roll, which took four minutes | 20 | |

The 64 s were a replay: three kernels had 13 to 20 s of work each since their last checkpoints, where the manual says two, and one keeper won all three.

### Leads
- A live folder on another machine took about 800 new files a second, whatever the number of writers, so a million would take over twenty minutes. It is read at 1,600 a second.
- While one job read 100,000 files of a folder from 250 processes, three others that had begun just after it got no file for 114 s or more. `jobs` showed no wait. So guests never read the whole folder back.
- With short disks, eight kernels changed hands for room 13 to 17 times each, and replayed 1 GiB each time.
- `hosts add` and `remove` took about two minutes, and moves of seats were given up as many as five times before one was done.

## The answer to the second
It was begun on 5cf9e00e, as `rookery check --kernels 256 --scale 1 --load build,day --duration 1h`. Its outcome is not yet recorded here.
