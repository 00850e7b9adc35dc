# sa16: `cp` of a lost folder had only the last second of a log

**Showed** A job had appended 115 lines to a file that the chip had never read. The copy had 30, and the message said that it had all.

**Found by** a model that tested live folders at c3ad71be.

**Cause** Such appends were only in the journal, and the copy took only those that no server had answered.

**Fix** The gateway keeps them until the folder is idle, up to 16 MiB for a folder, and the message says that there is a bound. With none, a long log would fill the chip.

**Tests** `TestACopyOfALostFolderWaitsForNoChangeOfNames`.

**Cost** Up to 16 MiB of the gateway's memory for a folder whose jobs append to files of the host's.
