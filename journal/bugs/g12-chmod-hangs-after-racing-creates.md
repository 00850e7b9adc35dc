# g12: a create that had waited for room left its folder locked against chmod

**How it showed.** After two processes of an ordinary user had raced to make the same names on a kernel that was short of memory, `chmod` of the folder never returned.

**Found by** the search for bugs at a93e484.

**Cause.** A create begins to rely on the folder's mode, and may then wait for room. Its next step could find the name taken by the short cut `knownToExist`, and return without letting go.

**Fix.** The short cut is closed to a call that relies on anything, so that always leaves through `add`, which lets go.

**Test.** `TestACreateThatHasWaitedForRoomLetsGoOfItsDirectory`, in internal/kernel/fs.

**Cost.** None.
