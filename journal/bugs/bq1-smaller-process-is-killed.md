# bq1: a smaller process was killed in the place of the largest

**How it showed.** Under `--memory 64m` a process of 20 MiB was killed, and one with 14 MiB on each of four kernels was spared. A full chip chose the same way.

**Found by** a model that tested the core at 1ab65d8f.

**Cause.** A job's bytes were added up over its kernels, but a process counted only with its largest part.

**Fix.** Each kernel lists what each process holds there, and the chooser adds that up. `oom_score_adj` counts once. Both messages give the sum.

**Test.** `TestAMemoryLimitWeighsRightly/spread`, whose guest fails at 1ab65d8f. A full chip uses the same code, and has no case of its own.

**Cost.** An answer to a count has an entry for each process, and not for each job.
