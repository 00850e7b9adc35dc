# n242: `replay` on a host said that no kernel had halted

**How it showed.** On three hosts kernel 1 had halted, as `status` said. `replay --state` on either of the other two hosts said "no kernel of the chip has halted".

**Found by** an independent tester of the operator's tools.

**Cause.** Only a machine that is no host fetched the bundles.

**Fix.** Every machine fetches those of the other members, into a temporary folder. If it finds none and a host did not answer, it says that.

**Test.** `TestReplayFindsTheBundlesOfOtherHosts` in test.

**Cost.** `$TMPDIR` needs room for them.

An independent review read the change and repeated its test, and found nothing.

An attack halted a kernel on four hosts, by a planted panic, and replayed it from each, with hosts stopped or dead and with a full `$TMPDIR`. It found nothing.
