# n200: a client on a host waited for ever once the hosts had resumed at other addresses

**How it showed.** All hosts were started again with other ports in the chip file. New clients worked, and one that had lived through it said that there was no majority.

**Found by** an independent tester.

**Cause.** A command read the addresses once, from `chip.json`. It followed only those that decrees gave.

**Fix.** A host publishes the addresses in `addresses.json`, and every process that uses its folder looks there whenever it looks for decrees (`instance/addresses.go`). A client does so before each connection.

**Test.** `TestAClientFollowsHostsThatResumeElsewhere` in test.

**Cost.** One more file in a host's folder, and a `stat` beside the two for the decrees. A client with `--connect` has no folder, and cannot find hosts that have all moved.
