# am3: a user's new job failed during an outage

**How it showed.** With two hosts of three away, `exec` with a user's key ended with 125, where 0b1bbdee waited. It came with the first fix of [K45](K45-revoked-key-opens-a-cut-off-host.md).

**Found by** a model that tested the fixes of disks, clocks and keys.

**Cause.** The greeting needed a kernel's word for the key.

**Fix.** The greeting is exempt.

**Test.** `TestARevokedKeyOpensNoHostThatIsCutOff`. That part was not run without the fix.

**Cost.** None.
