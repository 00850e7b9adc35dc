# n290: `web` showed a new chip in the shape of the one that had been removed

**How it showed.** A chip of five kernels was removed while `web` ran, and one of three was made in its folder. The page and `/metrics` showed two kernels as lost for good. Of nine they showed five. On many hosts they showed all hosts as unreachable.

**Found by** a tester.

**Cause.** `web` read the chip's description once. Only clients looked for another chip in the folder ([n75](n75-client-outlasts-its-chip.md)).

**Fix.** It looks every second, and ends with 125 as they do. It goes on if both chips are on one machine and have the same cores.

**Test.** `TestThePageEndsWhenItsChipIsReplaced`.

**Cost.** `web` reads `chip.json` once or twice a second.

An attack saw the test fail without the fix, and found nothing more.
