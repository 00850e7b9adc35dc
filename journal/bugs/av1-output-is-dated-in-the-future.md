# av1: after the clock was set back, a job's output was dated in the future

**How it showed.** In the audit's scene `clocks`, `make` missed three edits and ended with 0 (P21, P25). The clock had been set back by 5 s, and the chip restarted. The reproducer dated an output 5 s ahead, on 0b1bbdee too. It takes no restart: if only one kernel had seen a clock that was an hour fast, an output was an hour ahead.

**Found by** a model that ran the audit after 6d5399bb.

**Cause.** Kernels have different leads while no messages pass: one has never seen the later date, another stands still, and a third runs for a timer. A folder's server compared its clock with the gateway's date, which then jumped to that of another kernel.

**Fix.** The latest date on the chip runs no faster than real time, so the server is given that one. If any kernel may have a lead, the gateway first pings them all (`node.LatestDate`). It sees for itself that the date has been set back. A kernel that sees it set forward tells all others, since that may be undone before they next wake.

**Not built.** One rate for all leads would make them last sixteen times as long on an idle chip, and would not help a kernel that has never seen the date. Telling the server of each jump would move a folder's times under a running `make` ([bd2](bd2-fault-moves-times-under-make.md)).

**Test.** `TestOneKernelsLeadDatesNoOutputInTheFuture`, in test; internal/kernel/node/latestdate_test.go.

**Cost.** None until a clock is set. While there is a lead, a job's start takes two messages for each kernel. If one is blocked then, the first comparison waits 6.5 s for it and each later one a second, and the job goes ahead without that kernel's date.

**A wrong guess.** That this was all that broke the scene. With the same seed it failed again, for [bd1](bd1-edit-is-missed-as-a-lead-shrinks.md).
