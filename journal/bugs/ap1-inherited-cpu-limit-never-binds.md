# ap1: an inherited limit on CPU time never bound

**How it showed.** Under `ulimit -t 1`, a program of `rookery riscv64` looped for ever. 0b1bbdee has it too.

**Found by** a model that checked the promises at 6d5399bb.

**Cause.** Only a fork and `setrlimit` marked a process as one whose CPU time is watched.

**Fix.** The start of a job's first process does too.

**Test.** `TestTheEmulatorDoesAsQemu`, "a limit on CPU time".

**Cost.** None.

**A wrong guess.** The first test, `for (;;);`, still hung. A loop of one instruction gained only 6 ms of the chip's CPU time in each second.

## The empty loop
**Cause.** Generated code leaves the jump that would use up its slice to the interpreter. A jump to itself thus left one instruction of the slice over, got just that as its next slice, and did nothing with it. So each turn went in and out of generated code: 14 million instructions a second, where another loop made 2,760 million.

**Fix.** Each entry uses up at least one instruction of the slice. That count decides only when samples are taken.

**Test.** `TestAnEmptyLoopStaysInGeneratedCode`, in internal/riscv/jit.

**Wrong guesses.** That the thread was made to nap for spinning, and that its translation never came.
