# Counting every instruction

## The problem
A function with 1 to 2.5% of 200 million instructions was given a tenth more work, ten times over. `compare` gave ratios from 0.79 to 2.13, or left it out.
One sample in 500,000 instructions gives such a function four to ten. The samples were deterministic, so a second run confirmed the wrong answer.
[long-reports.md](long-reports.md) had put exact counts off as "a change to every emitter". That guess was wrong: it took one call, in one place.

## What to count
Only the last of these was built.

| option | for | against |
|---|---|---|
| a counter for each label of the translation | one `inc` | labels depend on the host's cache, and every early exit needs a correction. Four bytes for each byte of text must be scanned |
| an edge (from, to) for each taken jump | exits need nothing | counts need a sort and a walk of the code, which may have been rewritten |
| a block (start, end address) | no sort | rewritten code can hold another number of instructions, so the sum would not be the job's |
| a block (start, number of instructions) | the number is the fall of the budget, so the sum is right by construction | a hash and a look-up at each taken jump |

A budget runs out only after a taken jump. So blocks are the same wherever the core stops and whichever engine runs, and the kernel can keep them in its state.
Counted code leaves a jump to the interpreter if the budget would run out there. That spared undoing counts, and bounds the log.
Random programs, self-modifying ones too, give the same blocks in the same order in both engines.

Counts are by file and offset, in the job's record on each kernel, so nothing travels with a thread. The kernel copies each block's code when it first sees it.
To decode in the client would have needed every file there, and would have missed rewritten code.

## What it costs
Seconds on 16 cores of a Xeon that others kept at a load of 35 to 220, so only the ratios mean much. Each is the least of up to three runs, with the chip's start.

| | not observed | sampled | counted |
|---|---|---|---|
| a loop of two instructions, 2 billion times | 1.9 | 2.9 | 6.8 |
| Python, filling a dictionary | 1.7 | 2.3 | 4.0 |
| `g++ -O2` of a use of `<regex>`, 19 billion instructions | 9.5 | 10.7 | 48 |

Each change by itself:
- The kernel first found blocks in a Go map. `g++` took 70 s, a third of it in the map. A flat table: 48 s.
- With no translator the log was handed over after each block. Keeping blocks of immutable pages took the simulator's tests of observed jobs from 134 s to 26.
- The routine that logs a block has about 45% of Python's time. The guess was that later loads wait for the address of its store. Adding each block one jump late,
  when that address is known, made it slower: 5.0 to 6.4 s for 4.0 to 4.2. It was taken out again.

Not tried: keeping the log from one run of the core to the next. Adding it to the kernel's table is still a fifth of `g++`. Every change of a mapping and every checkpoint would have to drain it first.

Code of other jobs is translated as before. They pay a test of a flag for each run of the core and each entry, which the runs could not resolve.
Sixteen small compiles took 3.60 s of CPU before these changes and 3.61 after, as means of eight alternating runs with warm translations. With `--profile` they take about 14.

## Old reports
A sample stood for at most about a 64th of the job, or 524,288 instructions. `compare` gives each old count four standard deviations of a Poisson count, and 16 samples more above
for what was never hit. It lists a change only if the two ranges do not meet. A function that was cut from a list had counted as zero, and now counts as at most the last that was kept.
