# n32: a terminal's modes were accepted and ignored

**How it showed.** `XTABS`, `OLCUC`, `ONOCR`, `ONLRET`, `IUCLC`, `PARMRK` and `ECHOPRT` did nothing, and neither did clearing `ECHOK` or `ECHOKE`. Ctrl-W erased past punctuation, a tab was erased as one column, and Ctrl-R was dropped where nothing is echoed.

**Found by** a tester of the core.

**Cause.** The line discipline had the common modes alone, and did not know the cursor's column.

**Fix.** It has them all, and keeps the column. Unlike Linux it changes the case only of ASCII, echoes while output is stopped, and makes no zero byte of an unread end of file when the mode changes.

**Test.** `each_mode_has_its_effect`, in guest/tests/terminal.c.

**Cost.** None.

**Still open.** In 15 of 1,500 random sessions under random modes, the result differed from Linux's. In the six that were read, a tab was erased with more backspaces. A fix has not been tried.
test/open/n32-tab-is-erased-too-far shows one such case: without `OPOST`, Linux still counts the columns of an echoed control key.
