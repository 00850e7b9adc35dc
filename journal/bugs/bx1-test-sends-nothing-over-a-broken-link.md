# bx1: a test expected a link to be named that it had not used

**Found by** a model that repeated the tests on crowded cores after 1ab65d8f. The product was right.

**How it showed.** `TestTrafficGoesRoundABrokenLink` waited five minutes for `status` to name the link after `cut-link --one-way 4 0`, though the job's tour had ended.

**Cause.** Nothing watches a link: only a frame that must be repeated starts an inquiry. Short mail that is made before its window commits goes through the keepers.
If all of kernel 4's does, and the last message is its own, the one lone acknowledgement goes from 0 to 4, which works. Nothing is lost, so there is no detour to name.
With only that cut and a visit to kernel 4, the link was not named within 4 s on 7 chips of 12.

**Fix.** After each tour, kernel 4 also fills a pipe of kernel 0. That mail is too long for a relay (`mostRelayedFar`), so the job cannot go on without a detour.
The link was then named at the first look on 12 chips of 12. The test's faults, checks and limits are as they were.

**Wrong guesses.**
- That kernel 0 or 4 ran elsewhere: there had been no take-over.
- That a detour had been forgotten: the visits that missed took a third of a second, too little to make one.
- That touring until the link is named would do. Each visit can miss again, and the next carries what acknowledgements are owed. One chip was still at it when the trial was ended after 150 s.
