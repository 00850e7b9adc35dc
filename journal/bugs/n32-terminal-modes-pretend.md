# n32: a terminal's modes were accepted and ignored

**How it showed.** `XTABS`, `OLCUC`, `ONOCR`, `ONLRET`, `IUCLC`, `PARMRK` and `ECHOPRT` did nothing, and neither did clearing `ECHOK` or `ECHOKE`. Ctrl-W erased past punctuation, a tab was erased as one column, and Ctrl-R was dropped where nothing is echoed.

**Found by** a tester of the core.

**Cause.** The line discipline had the common modes alone, and did not know the cursor's column.

**Fix.** It has them all, and keeps the column. Unlike Linux it changes the case only of ASCII, and makes no zero byte of an unread end of file when the mode changes.

**Test.** `each_mode_has_its_effect`, in guest/tests/terminal.c.

**Cost.** None.

## A tab was erased too far
**How it showed.** In 15 of 1,500 random sessions under random modes the result differed from Linux's, mostly in the backspaces that erase a tab.

**Cause.** Linux moves its column for three echoes even without `OPOST`: a control key, the byte 255 and the erasing of a tab. It notes where a line begins only while it echoes, and takes a column back for each later byte of a character that `ECHOPRT` shows.

**Fix.** The same here. An erase on an empty line also no longer ends what `ECHOPRT` has begun. Of 3,000 random sessions of 30 keys, typed one at a time, none now shows other bytes than on Linux.

**Test.** The last scenes of `each_mode_has_its_effect`. **Cost.** None.

**Attack.** An independent review of the change found no fault.

Another typed 1,999 new random sessions, with output between the keys. One differed from Linux, which there echoed its whole buffer of 4 KiB again.
