# e20: the copy-back dropped groups and ACLs, and so let others in
**Showed:** a file that a job changed came back with its mode, but with no ACL and with the user's main group. New files passed over a directory's default ACL and set-gid group.

**Cause:** every file is made in the staging folder, and was renamed into place with what it had got there.

**Found by** the search for bugs at a93e484.

**Fix:** before the staged files are synced, each gets the group, the ACL and, for root, the owner of the file that it was or that it replaces (internal/client/access.go).
`Change.Origin` tells where a moved file or directory came from. A new one gets what its directory passes on. If the host refuses, the group keeps only the rights that others have.
The chip cannot tell a mode that came from the umask from one that was meant, so under a default ACL a new file has only the rights that both allow.

**Test:** `TestAccessIsAsLinuxWouldLeaveIt`, which holds the result against the same script on the host. **Cost:** a few more calls for each file, and a new field in `Change`.
