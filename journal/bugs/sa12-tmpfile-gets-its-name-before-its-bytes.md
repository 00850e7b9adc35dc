# sa12: an `O_TMPFILE` got its name on the host before its bytes

**Showed** A job wrote, synced and linked such a file. The host read it by that name, and got no bytes.

**Found by** a model that tested live folders at c3ad71be.

**Cause** The link was a Create of an empty file, and the bytes and the mode were written behind.

**Fix** The link makes a draft beside the name, sends all of the file, and renames the draft. If the host has taken the name meanwhile, the draft is removed, and the file can still be linked.

| lost | why |
|---|---|
| an `O_TMPFILE` of the server's | It goes with a lost server, whose ledger says that the bytes were written. FUSE and NFS have none |
| the bytes in the Create | A Change is bounded, and a file is not |

**Test** `TestAnUnnamedFileIsWholeOnceTheHostHasItsName`, with lost servers and a host that takes the name.

**Cost** Such a link takes two round trips, and waits for the bytes. The host can see the draft's name meanwhile. In three runs on a busy machine, 300 files of 50 KB took 1.9 to 4.3 s, and 1.5 to 1.7 s before.
