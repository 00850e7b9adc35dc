# ca2: of 600 locks, about half end with a killed server

**How it showed.** A job held `flock` on 900 files, and the host waited for 90 of them. After one kill of the `folder_server` the host had 52. The command named them, and ended with 125. With 300 none was lost. 0.2.0 has it too.

**Found by** a model that tried to break the fixes of by1 and bq1.

**Cause.** By reading: `Locker.publish` sends all locks again before it takes the old messages out, so both sets must fit in the socket's buffer. A send that fails is passed over.

**Fix.** Locks are in 16 groups, and each group is sent just before its old messages are taken out. They are encoded with gob and not JSON, and the socket asks for the largest buffer that Linux allows.

**Rejected, by reading.** To take out one old message for each new one, with no groups: a lock can move to a later message, and is then in none for a moment.

**Test.** `TestManyLocksOutlastTheirServer`.

**Cost.** Up to 16 messages for each change of a lock. The buffer still bounds the locks that are kept, and any that is lost so is reported.
