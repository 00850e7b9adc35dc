# as4: on FUSE, a private temporary file failed its job at a server's restart

**Found by** a model that tried to break the fix of [K13](K13-hidden-user-of-a-temporary-file.md), before its release.

**Showed** A job had a removed file open, and the `folder_server` was killed. The status was 125.

**Cause** libfuse refuses an `fstat` of the kept descriptor, so the file counted as lost.

**Fix** It counts as kept whatever `fstat` says, at the server and in the gateway's roll call.

**Test** None in the suite, which has no FUSE server. The finder's script passes.

**Cost** None.
