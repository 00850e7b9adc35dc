# Bugs

One file for each: how it showed, who found it, the cause, the fix, the test that shows it, and what the fix cost. A paragraph "Still open" says what is left, and the
[README](../../README.md#known-issues) lists those that have a reproducer. `head -qn1 journal/bugs/*-*.md` lists all.

| id | |
|---|---|
| a, k | admitted by the documents at a93e484 |
| b | found by the audit of that commit |
| c, d | logs and disks; hosts |
| e, m | the client and the store; images and second stores |
| f, p | memory and capabilities; memory under faults |
| g, h | files and processes; the core |
| i, j | the tools; the tests |
| x | seen at that commit, with no reproducer |
| n | found since, many of them in the fixes of the others |
| o, q, r, s, t | found at 0b1bbdee: the chip's own files; the commit; a record of clients; live folders; the operator's tools |
| u, v, w, y, z | the same: the kernel and the core; clients; many hosts; real work; what the code assumes of the outside |
| K | admitted by the documents, the journal or the tests at 0b1bbdee |
| two letters | found after those, or in their fixes |

[docs/performance.md](../d59d5dab/performance.md#what-the-fixes-cost) sums up the costs.
