# ap6: a `chmod` that the guard refused returned success

**Found by** a model that tested the guards of folders at 6d5399bb.

**Showed** A job made a directory above a store writable for all. The call succeeded and the job saw the new mode, while the host kept the old. The status was 0, with a note.

**Cause** Modes are written behind, and the server turned its refusal into a note.

**Fix** A `chmod` that lets others write, or shuts the owner out of a directory, first asks the server, and fails with `EPERM`. If there was no server to ask, the refusal gives 125.

**Test** `TestAJobCannotOpenTheWayToAStateFolder`.

**Cost** A round trip to the host for each such `chmod`, but for those of regular files that jobs have made.
