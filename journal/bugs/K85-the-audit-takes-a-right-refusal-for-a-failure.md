# K85: the audit took a right refusal for a failure

**Found by** a model that ran the audit, before 0b1bbdee.

**Showed** The scene `folders` failed if a host was killed just as the errand `crowd` started a job there.

**Cause** The test was wrong: a new client may be refused while its own host is down.

**Fix** The errand records that client and starts the job again. The rule `clients` passes a refusal only if that host was down, and the job's file is demanded as before.

**Cost** None.
