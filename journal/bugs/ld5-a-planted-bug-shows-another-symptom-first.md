# ld5: a planted bug showed another symptom first

**How it showed.** `TestPlantedBugsAreCaught` failed for "recovering from the first log and not the greatest": `TestChaos` did fail, but with jobs that were not answered, and not with two histories.

**Found by** `./test.sh`, after elections had changed, and with them the course of every seed.

**Cause.** The test was wrong. It stopped at the first failure of any kind, and then asked for one symptom. With that bug, 17 of the first 20 failures have two histories. In the other three the kernel never runs again, and seed 1 had become one of those.

**Fix.** With that bug, jobs that are not answered do not end the search. The symptoms and the 2,000 seeds are as they were.

**Lost.** Searching on past any other symptom, for every planted bug, which a review judged looser.
