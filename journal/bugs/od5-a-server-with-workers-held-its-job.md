# od5: a server with several workers held its job

**Found by** a model that tested the fixes of what a job leaves running.

**How it showed.** Eight workers took turns to sync a file of the folder. The job ended only at its timeout, with no word.

**Cause.** Since va4 a pause cost nothing if any one thread waited for the folder, and one nearly always did.

**Fix.** A pause is free only if none of the processes has run in it, or the folder is out of reach. Otherwise it is work. To call it sleep would bring va4 back.
A wait that is free names its processes after a minute, whether or not they hold the output. Only the output's reader is waited for in silence.

**Test.** `TestAServerDoesNotHoldItsJob/with_workers_and_a_log` and `TestOnlyALongWaitNamesItsProcess`.

**Cost.** Such a server holds its job for a minute, and then gives 125, under `riscv64` too. 0.4.0 gave it up after 12 s. A last child that calls on its folder for over a minute gives 125 too.
