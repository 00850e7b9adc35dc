# bc1: `hosts remove` went by an old figure of room

**How it showed.** A disk was filled, and `hosts remove` at once moved seats to it that did not fit. `TestSeatsDoNotMoveToADiskThatIsTooSmall` failed now and then, and had been given a sleep of 8 s and less room.

**Found by** a model that reviewed the tests which had been changed, at 8e51c2cd.

**Cause.** The controller took the room from heartbeats. That is measured, judged and felt in turn, and with many hosts each is felt only every few seconds.

**Fix.** For each decision the controller has the hosts that would grow measure their disks (`chip/shortage.go`). A plan waits if one does not answer. `hosts add` likewise refuses an ailing host for want of room only by a new figure.

**Test.** `TestAPlanGoesByTheRoomThatHostsHaveNow`. The test above has no sleep, leaves 40 MiB, and wants all hosts up before it frees any.

**Cost.** One round trip for each plan that is weighed.
