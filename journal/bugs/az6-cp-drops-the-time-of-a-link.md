# az6: `cp` dropped a symbolic link's time

**How it showed.** The link had the time of the copy, with status 0. 0b1bbdee has it too.

**Found by** a model that tested the operator's tools.

**Cause.** Neither direction dated links.

**Fix.** Both do. On the host `cp` first tries with a link that leads nowhere, since [sshfs dates the target](n303-time-of-a-link-goes-to-its-target.md).

**Test.** `TestACopyOfALinkKeepsItsTime`. It was not tried on sshfs.

**Cost.** A few calls for each link.
