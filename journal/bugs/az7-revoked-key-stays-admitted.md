# az7: after a restore, a revoked key that got in during a pause stayed in

**Found by** a model that tested the operator's tools at 8e51c2cd.

**Showed** Five hosts were restored. One stayed away, and the only other with the record was paused while the key came. After that one had gone on, the key still started jobs.

**Cause** The fix of [ar2](ar2-revoked-key-works-after-a-restore.md) asked the other hosts once for each held key, and a key stays held while it is used. The host with the record tells the kernels only when every instance is up.

**Fix** A host that holds a key goes on asking each member until that has answered. It copies a record that it hears of, so a second pause lets the key in no more.

**Left** While no host with the record answers, nothing shows that the key was revoked. To wait for all hosts would let one that is lost shut every user out. `test/open/az7-revoked-key-gets-in-while-its-record-is-away` shows it.

**Test** `TestAKeyIsPutOutWhenTheHostWithItsRecordAnswersAgain`. Its first form took the key to be admitted at once after the pause, and failed once in 20 on an overloaded machine: a host may take 6 s to admit a key, and the client had given up by then. It now waits for the admission.

**Cost** Up to two greetings a second for each held key and silent member.
