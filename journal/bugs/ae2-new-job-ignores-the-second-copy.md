# ae2: a lost file of the image stopped new jobs, though there was a copy

**How it showed.** A file of the image rotted or was removed in the store. `exec` and `up` ended with 125, and asked for a restore. The state folder had a second copy.

**Found by** a model that tested many hosts and ran the audit after 0b1bbdee.

**Cause.** The check of the image tried only other hosts, and making it again.

**Fix.** It also takes the state folder's copies, and asks the instances.

**Test.** `TestALostFileOfTheImageIsTakenFromAnyCopy` in test.

**Cost.** A refusal can take 15 s longer if an instance is paused.
