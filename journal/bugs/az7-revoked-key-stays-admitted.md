# az7: after a restore, a revoked key that got in during a pause stayed in

**Found by** a model that tested the operator's tools at 8e51c2cd.

**Showed** Five hosts were restored. One stayed away, and the only other with the record was paused while the key came. After that one had gone on, the key still started jobs.

**Cause** The fix of [ar2](ar2-revoked-key-works-after-a-restore.md) asked the other hosts once for each held key, and a key stays held while it is used. The host with the record tells the kernels only when every instance is up.

**Fix** A host that holds a key goes on asking each member until that has answered. It copies a record that it hears of, so a second pause lets the key in no more.

**The rest: all hosts with the record are away.** The key got in, since an emptied store could not be told from one with nothing revoked, and one host's record was enough for `user revoke`.
Now it is a quorum rule (`control/chip/revoked.go`, `spec/records`). A revoke is recorded on a majority. A store is marked as whole, in the folder of the records, once it has copied those of a quorum. A key is admitted when half of the members are heard with whole records, or all hosts with any.
A host also catches up when it starts and when the members change, so that a majority of five does not become a minority of three.

**Not chosen** To wait for all hosts always: one lost host would shut every user out. To count only members in "all hosts": the absent host is removed after 20 s, and the key would get in then.

**Beyond any rule** Stores that are put back together with the state, on all hosts that answer, are byte for byte those of a chip on which the key was never revoked, and that chip must admit it. Such a key is put out once a host with the record answers. The manual says what to copy.

**Test** `TestNoKeyGetsInWhileOnlyAnAbsentHostCanKnow`, `TestARevokeIsRecordedByAMajority` and `TestAKeyIsPutOutWhenTheHostWithItsRecordAnswersAgain`. Its first form took the key to be admitted at once after the pause, and failed once in 20 on an overloaded machine: a host may take 6 s to admit a key, and the client had given up by then. It now waits for the admission.

**Cost** Up to two greetings a second for each held key and silent member. With most stores emptied and a host away, all users wait until that is back or removed.
