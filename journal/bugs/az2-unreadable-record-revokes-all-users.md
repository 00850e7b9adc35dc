# az2: a host that could not read `revoked/` revoked every user

**How it showed.** One block of that directory was zeroed on one host of three. When it restarted, the whole chip forgot its users for good.

**Found by** a model that tested the operator's tools at 8e51c2cd. It came with the fix of K44.

**Cause.** Any error of `lstat` counted as a record.

**Fix.** `WasRevoked` returns the error. Nobody is forgotten, and an import fails. That host says so, and goes by the other hosts' records, as one with a new store does. If they have none, it admits no user.

**Tried and failed.** At first it admitted nobody in any case. A user's job whose kernel was on that host then waited for good.

**Test.** `TestAnUnreadableRecordRevokesNobody`.

**Cost.** Such a host asks the others at each connection of a user.
