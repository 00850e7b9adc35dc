# k27: a report can call a wrong modelled time sound

**How it shows.** A thread on a fast core waits for a flag that one on a slow core sets. On the host both run at one pace, so the flag is set when it is first read. A job of 2 s is modelled at 1.3 s, with no mark.
**Found by** its author, who had written it down as a limit.

Still open: no fix is possible that keeps the mark's use. Change that job so that it does something else, and does not wait, if the flag is clear. It then takes 1.3 s on the chip. On the host the two execute the same instructions, touch the same pages and make the same calls,
since they differ only in a branch that neither takes. So nothing that is recorded of a run can give both their right time. Only to mark every job that shares memory would be safe, and that is every job with threads.
Work that a runtime such as Go's hands out by the host's clock is of the same kind: what it would have done on the chip is not in the run. [reports.md](../../docs/reports.md) says so.
