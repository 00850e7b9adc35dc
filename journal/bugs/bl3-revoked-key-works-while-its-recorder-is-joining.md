# bl3: a revoked key worked while the host with its record waited to be taken in

**Found by** a model that tested the latest fixes at e8b4d6ed. It is what the fix of [az7](az7-revoked-key-stays-admitted.md) left.

**Showed** Four hosts were restored, and only one had the record. It started after `lost_after`, and stayed `joining` since another was off. The key ran five jobs of five.

**Cause** Only members were asked for their records, or told to make one.

**Fix** So is every host that is to be taken in.

**Test** `TestAHostThatIsToJoinTellsAndHearsOfRevokedKeys`.

**Cost** A lost host whose address drops packets goes on costing what a silent member does, until it is back or `hosts remove` is run: a second when a host admits a key that it does not hold, and one timeout in `user revoke`.
