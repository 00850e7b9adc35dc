# n255: `--stats` passed the chip's counters off as the job's

**How it showed.** `messages`, `messages_*`, `page_transfers`, `commits` and `takeovers` grew with what other jobs did, though the help and docs/interface.md called them the job's. A report had two of them under "The job". **Found by** the audit.

**Cause.** A job's account has only what a thread is plainly the cause of. A commit, a take-over and many a message serve several jobs at once, so the client takes the difference of the chip's totals. Only the tutorial said so.

**Fix.** They are labelled. `--stats` and a JSON report list their names in `chip_wide`, a printed report says "whole chip", and the help and the documents say which are which. They stay in `counters`, where scripts look for them. Their values have not changed: to measure one job's traffic, run it alone.

**Test.** `TestStats` requires each counter to be either the job's own or labelled.

**Cost.** One more key in both JSON formats, and three longer labels in a printed report.

An independent attack read `--stats` and all three forms of report, and found nothing.
