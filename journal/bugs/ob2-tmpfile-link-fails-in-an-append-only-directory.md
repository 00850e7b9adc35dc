# ob2: in an append-only directory, the link of an `O_TMPFILE` failed and left its draft

**Showed** `linkat` gave `EPERM`, and a draft stayed that nobody could remove.

**Found by** a model that tested the fixes of live folders at 5a7cfa36.

**Cause** The fix of sa12. Such a directory gains names and loses none.

**Fix** The server makes no draft there, and the file is then made at its own name, as in 0.4.0. If a draft cannot be removed all the same, the command names it.

**Test** `TestAnUnnamedFileIsPublishedInAnyDirectory`.

**Cost** One more round trip there.

**Left** In such a directory the host sees the name before the bytes. An `O_TMPFILE` of the server's would mend that, but goes with a lost server: see sa12.
