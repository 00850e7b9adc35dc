# K5: `up` ended with 0 while a disk had rotted

**How it showed.** A sector rotted under a keeper's chunk. `up` and `status` showed every instance up, so an operator could go on to take the other copies away.

**Found by** a model that listed the limits in the documents and the journal of 0b1bbdee.

**Cause.** The reading that `up` asked for went through the cache, took only 512 MiB of chunks, and none that no log named yet. It was waited for only 2 s.

**Fix.** `up` has each instance read every file from the disk itself, and waits until that has ended and the instance is up again (`Chip.verifyDisks`).
`status` stays as it was: it must answer at once, and people poll it.

**Test.** `TestUpMendsRotBeneathTheCache` in test, on a loop device.

**Cost.** `up` on an existing chip reads the whole state folder once. The chip serves jobs meanwhile. Rot after that reading is a bad disk, as before.
