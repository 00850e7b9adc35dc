# ch2: a host that had lost its state folder did not serve its jobs' folders again

**Showed** A detached job stayed `blocked` until somebody ran `attach`, though its host was back and its folder whole. For a while the audit ran that `attach`, and the manual named the case.

**Found by** the audit's `hosts-freeing`.

**Cause** Only `folders/` in the state folder said where they were.

**Fix** A host of a chip of several keeps a second record beside the ledgers, in `/var/tmp`, under the chip's name and its own. As before, a server takes a folder up only if the very same directory is at the path. The scene is as it was at 146cbe8f.
To ask the chip was rejected: it has the path only on a client's word, and an account changes with each boot. So a host could not tell its own folder from that of a machine with the same disk image.

**Test** `TestAHostWithAnEmptyStateFolderServesItsFoldersAgain`, in which a new directory at a folder's path is not served.

**Cost** With `power`, three more syncs when a host first serves a folder. They were not timed.

**Still open** If `/var/tmp` is lost too, the job waits for `attach`. So it does if it has had the folder for 30 days, after which that record is swept away.
