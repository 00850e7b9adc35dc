# n9: one bad bit in chip.json shut the owner out of all the chip's logs

**How it showed.** One blank of a stopped chip's chip.json was changed. `up` and `salvage` both refused the folder, though every log was whole.

**Found by** a tester of the fixes for disks and hosts.

**Cause.** The checksum of d10 made any damage fatal, and the file was kept once. Nobody could mend it by hand either.

**Fix.** A lasting chip keeps it twice. A damaged copy is passed over, and is made anew at the next start. A job can no more bring back a chip.copy.json than a chip.json.

**Test.** `TestADamagedDescriptionIsRefused`, which now damages each copy alone, and then both.

**Cost.** The state folder has a file chip.copy.json.
