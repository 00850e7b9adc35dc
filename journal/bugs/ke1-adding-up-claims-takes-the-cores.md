# ke1: on a short disk, adding up the claims took the host's cores

**How it showed.** On ten real hosts with 256 kernels, two were removed and the heirs' disks became short. 69% of an heir's eight cores went to `stat`. Keepers missed every census, so the hosts that came back could not join.

**Found by** a model that tested ten real machines at 988056f5. 0.4.0 has it too.

**Cause.** A seat that is short looks again every millisecond, so that a file which has been removed makes room at once. Each look read every claim of the host.

**Fix.** Where claims are many, an instance keeps the sum of the others' (`instance/claims.go`). Whoever is refused, is about to write, gives room back or claims much more says so in one file, and all then add up again. Other changes are seen within a second.

**Test.** `TestManyClaimsAreAddedUpAgainOnlyForNews`. With 96 kernels that do little, a short disk cost five times the processor time of an ample one, and now costs twice as much.

**Cost.** One `truncate` for each such change, and one `stat` for each look. It was not run again on real machines, where busy kernels have news more often.
