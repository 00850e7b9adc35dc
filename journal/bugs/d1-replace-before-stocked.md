# d1: replacing hosts one at a time lost a job's folder

**How it showed.** Each of three hosts was replaced in turn, the next only when `status` showed all instances up. A kernel then halted: no host had the job's files.

**Found by** the search for bugs at a93e484.

**Cause.** A new host started its instances first and fetched the folders in the background. Nothing that a user could see waited for that.

**Fix.** A host's instances are shown as `catching up`, with the reason, until it is stocked: since it started, and since the members last changed, it has heard from every other member and has all that they had (internal/chip/stock.go). `Ready`, `up` and `hosts add` wait for that. The instances run meanwhile, so a chip with a lost host still starts. Hosts also compare their lists every few seconds, and notes are synced.

**Test.** `TestAHostIsNotUpUntilItHasTheFolders`.

**Cost.** A host that starts, or sees a change of members, while another member is silent is shown as catching up until that one is back or removed. One small call to each member every 3 s. The state folder has a file `stocked`.
