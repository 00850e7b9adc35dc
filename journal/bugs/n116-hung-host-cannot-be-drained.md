# n116: `hosts remove` never ended if the disk of the leaving host hung

**How it showed.** A host with a frozen disk ailed, and was heard. It was neither drained nor lost, and its seats stayed dead.

**Found by** an independent tester.

**Cause.** Before a drain every other member must have heard which folders the leaving one has. Its answer tried to give the store an identity, and even a write that must fail waits for a frozen disk.

**Fix.** The identity is read first. And a leaving host that says itself that its disk has hung for 5 s is not asked, since its reads may hang too (`chip/stock.go`). One that is only silent is still waited for.

**Test.** `TestAHostWhoseStoreHangsIsDrained` in test, which needs root. A disk whose reads hang has not been tried.

**Cost.** Such a host counts as the one lost disk. A folder whose other copy has been lost as well is not waited for, and stays in its store.
