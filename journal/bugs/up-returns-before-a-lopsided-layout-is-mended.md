# `up` returned before a lopsided layout was mended

**How it showed.** When five hosts with eight kernels lose one of the middle three, a second loss can leave one of the last three with half of the kernels, for good. A plan mends that a second after all instances are up, which is just when `up` said that the next host could go.

**Found by** a model that tested many hosts after 0b1bbdee.

**Cause.** A loss moves only the lost host's seats, and `up` did not wait for the plan.

**Fix.** `up` waits until no plan is due, as `hosts add` does, unless one is put off for want of room.
A better choice of places for the lost seats was tried first. Of 1,254 layouts, about 190 were lopsided without it and 70 with it, so it was dropped.

**Test.** `TestUpWaitsUntilTheNextHostCanBeLost` in test.

**Cost.** After such a loss `up` takes a few seconds more.
