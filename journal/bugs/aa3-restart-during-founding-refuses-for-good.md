# aa3: hosts that were restarted while they waited made a chip that refused for good

**How it showed.** Two of three new hosts had a wrong port for the first. After all were restarted with the right one, every kernel was refused for two empty disks.

**Found by** a model that checked a record of requests at 0b1bbdee.

**Cause.** The first host had founded the chip with the names of their processes. Their next processes had other names, and took their folders for replacements.

**Fix.** A folder keeps the names of its processes until one has joined. If the record has any of those, the instances are marked as unborn (`control/chip/candidacy.go`).
To keep the name itself would have been simpler, and wrong: a copy of that folder could then be `First` a second time, and vote with empty disks.

**Test.** `TestFoundersThatAreCutShortStillMakeAChip/before_the_record` in test.

**Cost.** A few syncs at a host's first start.
