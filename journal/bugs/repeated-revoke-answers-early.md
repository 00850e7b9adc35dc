# A repeated `user revoke` says that there is no such user, while a kernel accepts the key

The first revoke waits for a blocked kernel. The second looked only at the registrar's list. Found while writing `spec/users`, where it is `RefuseAtOnce`.

**Fix.** While any change is on its way, the refusal waits for a round of its own. A round for every refusal would have made a mistyped name wait for any blocked kernel.

**Test.** `TestRepeatedRevokeWaitsForTheFirst`, which failed with 6 seeds of 6.
