# Emulate the core, or run guests natively?

## The problem
The number that matters is compile jobs an hour, and native guests would compute about 17 times faster than under qemu-user. So
the first idea to test was x86-64 guests in host processes, with their calls and faults trapped by the kernel's process.

## What was measured
One shared 32-core Xeon VM. The program is [experiments/native-traps/trap.c](experiments/native-traps/trap.c).

| | native under ptrace | what the target allows |
|---|---|---|
| a trapped call (three runs) | 5 µs | 16 µs for a whole change: 2 million a second on 32 cores |
| a served page fault (three runs) | 16 µs | the same |
| processes | one on the host for each guest, and `pid_max` is often 32,768 | 40,000 |

Without exact replay, surviving a crash means copying dirty pages before each visible call. A native `cc1` changes 0.8 MiB in 2 ms,
3.9 MiB in 20 ms and 9.3 MiB in 200 ms (medians of page comparisons, one run), and makes about 540 such calls.

Two more things need no measurement. A paused kernel's native guests would go on running, which breaks the promise about unmaps.
And the customer's compilers target a chip that does not exist, with cores of more than one type.

## The choice
Emulate RV64GC, with a software TLB. Registers, page rights and instruction counts are then exact, which makes a kernel a
deterministic state machine, and that is what makes a crash cheap: see [commit-first.md](commit-first.md). The price is the
emulation itself. It is to be won back from where qemu-user spends its time, which is translating the same compiler again in every
process ([job-and-target.md](job-and-target.md)).
