# n237: a job's second client cannot always tell the first one's work from the host's

**How it showed.** A job's files came back, and the chip kept the job, as it does after a kill of the client, a full disk, or `attach | head`. Then `attach` ran.
- The user had meanwhile closed a directory that the job had made, with `chmod 700`. It was opened to 755 again, with no word.
- For a user who is not root, a file of the job's that its owner may not read was taken for a conflict, and came back a second time as `NAME.rookery`. Nothing is lost.

**Found by** a tester of the clients. [n41](n41-hosts-mode-is-overwritten.md) admits the first.

**Cause.** The chip says only that an earlier client has had the files, and not how far that got. A directory that it has made, opened or narrowed has neither the mode that was taken in nor the job's, so any such mode is taken for its doing.
An unreadable file cannot be compared with the job's.

**Test.** test/open/n237-second-client-misjudges-the-first, which is expected to fail, shows the first.

**Still open.** Both. No fix has been tried. The mode alone cannot tell: 700 is also what a client with a umask of 077 leaves, if it is killed after its `mkdir`. A client would have to list each mode in its claim before it gave it, and leave that list behind until the chip had forgotten the job.
