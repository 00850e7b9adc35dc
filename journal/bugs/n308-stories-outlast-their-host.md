# n308: on a crowded machine, the stories of stale builds outlasted their host

**How it showed.** On 2 cores beside 28 busy loops, `TestOpenBugs/e2` ended with 2 in one run of two: its client could not connect. With no load it takes 11 to 16 s.

**Found by** a tester, who repeated the tests whose margins are narrow.

**Cause.** The test was wrong. test/open/stories.sh kills each command after 50 s, and did so to the host too, which must last for all the stories.

**Fix.** The host has the ten minutes that `TestOpenBugs` gives the script. Each client still has 50 s, and the stories and their verdict are as they were.

**Test.** Under the same load `TestOpenBugs/e2` then showed its symptom in both runs, after 96 and 100 s.
