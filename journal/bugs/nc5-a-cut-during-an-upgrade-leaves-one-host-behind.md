# nc5: a cut while `upgrade` waited for jobs left one host behind

**Found by** a model that tested the operator's tools before 0.5.0.

**Showed** Three hosts switched with status 0. The fourth advised to resume the old chip, waited for ever, or panicked.

**Cause** The chip removed the host that was cut off, and the upgrade took the members as they were after the wait.

**Fix** Each host notes the members as it begins. It fails, and names the host, if one of them has left: before it stops the chip, and again after that.

**Test** `TestNoHostSwitchesIfOneHasLeftMeanwhile`.

**Cost** An upgrade during which a host is lost for good must be run again.
