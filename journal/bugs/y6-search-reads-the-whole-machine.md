# y6: the search for a lost directory read the whole machine

**Found by** the model that fixed y5, when a test took 15 to 30 s.

**Showed** Under `rookery riscv64`, the host renamed and removed a watched directory. The server then read every directory of the machine, and served nothing meanwhile.

**Cause** That folder's top is `/`.

**Fix** A search begins where the file was, and goes outwards. In such a folder it ends after 4,096 directories.

**Tests** `TestAWatchIsToldWhatTheHostDoesToNames`, which showed it only by its time.

**Cost** There, a directory that no server holds is not found if it has gone further.
