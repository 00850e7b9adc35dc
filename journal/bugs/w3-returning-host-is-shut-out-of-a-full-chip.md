# w3: a host that came back late was shut out of a well-filled chip

**How it showed.** The other three had no room for its seats. It stayed `joining`, and writes failed with ENOSPC.

**Found by** a model that tested many hosts at 0b1bbdee.

**Cause.** A host was added only when every seat was up, and those seats could not come up until a host was added.

**Fix.** If a seat that is behind has been refused room, the plan that adds a host moves all the seats that are behind to it, and gives the others nothing (`replica/stranded.go`). They are vacated as in any plan, so no good disk is lost. `spec/seats` already let a plan move a seat that is not sound.

**Rejected.** To put the removal off while there is no room. No host can be added while another is silent, and the room can run out after the check.

**Test.** `TestAHostIsTakenInWhoseSeatsFoundNoRoomElsewhere` in the simulator, with keepers and without.

**Cost.** What those seats had copied is thrown away.
