# A designer's instruction is a pure function on a core of its own

## The problem
To try an instruction, a designer had to change the decoder, the interpreter and the translator. It must replay to the instruction on any heir, and cost nothing on a chip that has none.

## Options
Only the chosen ones were built.

| question | option | why, or why not |
|---|---|---|
| where the routine runs | in the thread's own space, like a trap handler | It could load and store. But a signal, a debugger or a checkpoint would find the thread inside it, and its instructions would be counted |
| | **on a second `riscv.Core`, with no engine** | The whole interpreter is used as it is. The stack is cleared for each call, so there is nothing to save |
| how it is given | words in the chip file | Nobody writes them, and gcc puts constants and tables beside the code |
| | an object file | It needs a linker for those |
| | **a small static program, and a symbol** | Its loaded pages go into the chip's description, so hosts, heirs and records need no file |
| how it is met | a trap on an illegal word | The kernel would have to count it, sample it and step over it, each a second time |
| | **an operation that the translator leaves to the interpreter** | One word in the translator. Counts, samples, breakpoints and seeds work as for any other |
| who has it | **a bit of `Extensions` for each** | Moves, affinity and the model's placement need nothing new. Hence 16 at most |

Operands in memory were left out. Loads would be easy, since a pure routine can start again after a fault. Stores must all land or none, on pages that other kernels may want meanwhile.

## A wrong guess: the surcharge
A routine may take 100,000 steps and counts as one instruction. Its steps were first added to the kernel's position and taken off the slice, as for vectors.
Beside a thread that ran routines of 75,000 steps, a job of 0.2 s then took 11 s, or over 3 s, in two runs of five. By the code, the holds on pages and pins end by the kernel's ticks, which had all but stopped.
Now the steps are ticks of the kernel, as the bytes of a copy are. The thread's own count, and so its CPU time, does not have them.

## What it costs
A chip with none pays two comparisons at each stop of the core. The model charges one unit for all custom instructions: a chain of 100,000 at 20 cycles and 100,000 independent ones at an interval of 4 come to 2.44 ms at 1 GHz, with the program's start, for 2.40 by arithmetic.
