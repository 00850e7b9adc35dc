# n76: what was left of a removed store was refused as no store

**How it showed.** A host's folder was removed while a client ran there. The client put the store's identity back, and at times a file, so the folder stayed. Later commands refused it.

**Found by** a tester of many hosts.

**Cause.** The sign by which a store is known had gone, and the folder was not empty.

**Fix.** A folder counts as free if it has only such an identity, and files with the store's own names in `objects/` and `tmp/`.
If the removal failed on a file and no identity was put back, nothing told what was left from a user's own `objects/`, which a prune would empty. So a store now makes its parts with mode 1700, which stays for as long as they do, and such parts count as free too.
The remains of a store that an earlier build made, or on a file system with no sticky bit, are refused as before, with an error that says what to do.

**Test.** `TestAStoreThatWasEmptiedUnderACommandIsMadeAgain`, `TestAStoreThatWasHalfRemovedIsMadeAgain`.

**Cost.** The folders of a new store have the sticky bit.
