# pb2: an end of file that was typed ahead vanished in raw mode

**How it showed.** After `a`, Ctrl-D and `b`, a raw read gave two bytes. Linux gives a zero between them.

**Found by** a model that tested real work at c3ad71be.

**Cause.** Only the lengths of lines were kept, and not how each had ended.

**Fix.** A line says whether that key ended it. On the way back to canonical mode a last zero is hidden again, as on Linux.

**Test.** `end_of_file_is_a_zero_outside_canonical_mode` of guest/tests/terminal.c. Besides, 1,500 seeded stories of 14 keys, reads and changes of mode were run here and on Linux 7.3. One differed, where Linux had taken a key in after the change that followed it.

**Cost.** None.
