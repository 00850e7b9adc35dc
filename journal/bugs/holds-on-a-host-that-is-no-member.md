# A census missed the holds of a host that was no member

**How it showed.** By reading: a command on a removed host, or with `--connect` through one, held its files only there. A census between their copying and the commit of their names freed them on all members.

**Found by** a model that tested many hosts at 0b1bbdee.

**Cause.** A census asks only members. Kernels also fetch from hosts that are lost or joining, but not from removed ones.

**Fix.** A host that is no member, or is leaving, has the members hold what they copy by leases, as for a command outside (`Files.holderAt`).
To have the census ask such hosts was thought of. It could not wait for one that is silent.

**Test.** `TestMembersHoldTheFilesOfAHostThatHasLeft` in internal/control/chip.

**Cost.** Files that came by `--connect` through such a host stay for ten minutes. Not mended: a command that is stopped between those two steps, from before `hosts remove` of its own host until after a census. Its job would get `EIO`.
