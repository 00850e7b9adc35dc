# n57: `web --connect` lost the chip while nobody looked at the page

**How it showed.** Three hosts were replaced by three others, one at a time. The page then showed every kernel as leaderless, for good.

**Found by** a tester of many hosts.

**Cause.** It learned of new hosts only while it answered a request.

**Fix.** It asks a host every three seconds, as a job's client does.

**Test.** `TestAnIdlePageKeepsInTouch`.

**Cost.** That call.
