# aa2: after a host had left, a job of 1 MB had a steady guest killed

**How it showed.** A host had 362 MiB of 300 in use after a removal. A small job went to its third kernel, and a guest of 181 MiB got 137.

**Found by** a model that checked a record of requests at 0b1bbdee.

**Cause.** Only a kernel with a process from before the change could go into debt. The first loan of any other failed, and the largest process of the pool was killed.

**Fix.** What a process held at the change is excused. The victim is chosen by what has been taken since, and if the excused memory leaves the pool less than one share, each kernel may go into debt for its own.

**Test.** `TestALostHostKillsNothing/for_newcomers` in internal/kernel. It fails without either half.

**Cost.** Such a host may hold up to one more pool, which goes to its file on disk.
