# za11: a job stayed blocked after `/var/tmp` had been full

**Showed** `/var/tmp` was full for three seconds. A detached job stayed `blocked` until `attach`, and one with a client ended with 125.

**Found by** a model that tested live folders at c3ad71be.

**Cause** A failed write of the ledger ended the folder's server, and only a new process or a client started another.

**Fix** The server says why it waits, and begins a new term once it can write there, as the next one does after a kill. One that the folder's own disk has ended is started again after a pause that grows.

**Tests** `TestAJobWaitsForAFullDiskThatIsNotItsFolders`.

**Cost** None.
