# ca2: of 600 locks, about half end with a killed server (open)

**How it showed.** A job held `flock` on 900 files, and the host waited for 90 of them. After one kill of the `folder_server` the host had 52. The command named them, and ended with 125. With 300 none was lost. 0.2.0 has it too.

**Found by** a model that tried to break the fixes of by1 and bq1.

**Cause.** By reading: `Locker.publish` sends all locks again before it takes the old messages out, so both sets must fit in the socket's buffer. A send that fails is passed over.

**Fix.** None was tried. It could take out an old message for each send that finds no room.

**Test.** None yet.

**Cost.** None.
