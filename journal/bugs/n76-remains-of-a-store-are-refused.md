# n76: what was left of a removed store was refused as no store

**How it showed.** A host's folder was removed while a client ran there. The client put the store's identity back, and at times a file, so the folder stayed. Later commands refused it.

**Found by** a tester of many hosts.

**Cause.** The sign by which a store is known had gone, and the folder was not empty.

**Fix.** A folder counts as free if it has only such an identity, and files with the store's own names in `objects/` and `tmp/`.
If the removal failed on such a file and no identity was put back, the folder is still refused, with an error that says what to do. Nothing then tells it from a user's own `objects/`, which a prune would empty.

**Test.** `TestAStoreThatWasEmptiedUnderACommandIsMadeAgain`.

**Cost.** None.
