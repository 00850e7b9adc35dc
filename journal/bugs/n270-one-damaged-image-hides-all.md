# n270: one damaged image kept `image list` from listing any

**How it showed.** With the index of one image gone from the store, the command named that image and listed nothing.

**Found by** a tester.

**Cause.** It returned at the first error, before the table was written.

**Fix.** It lists the sound images, names every damaged one, and still fails.

**Test.** `TestImageListGetsPastADamagedImage` in test.

**Cost.** None.

An independent attack damaged the name of one image and the index of another, and found nothing.
