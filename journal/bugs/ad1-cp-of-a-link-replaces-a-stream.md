# ad1: `cp` of a link replaced a stream of the host's

**How it showed.** After a run of tests as root, `/dev/stdout` was a regular file. What did that was not recorded. Reading `cp` then showed two ways in which it replaces such a name, with status 0.

**Found by** a model that tested streams and copies, and one that read the code after it.

**Cause.** The destination was taken for a stream only if the source was a regular file. And any failure to `stat` the destination counted as its absence.

**Fix.** A link or a directory is refused for a stream, and such a failure ends the copy.

**Test.** `TestACopyOfALinkReplacesNoStreamOfTheHosts`, for the first way.

**Cost.** None.
