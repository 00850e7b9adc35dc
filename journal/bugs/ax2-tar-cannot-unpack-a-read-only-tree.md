# ax2: for a user who is not root, `tar x` of a read-only tree failed in a folder

**Found by** a model that tested live folders at 8e51c2cd. 0b1bbdee has it too.

**Showed** `tar x` and `rsync -a` of directories of mode 555 failed with "Permission denied". `cp -a` of a file of mode 444 dropped its `user.` attributes, with status 0.

**Cause** The job is root, so these tools do not keep what they make writable until it is filled. The folder then checks modes as for its user.

**Fix** A job may change the names and the extended attributes of what it has itself made read-only from the start. The server widens the mode for the one call, as the user could. A server that takes over in that instant puts a directory's mode back.

**Not chosen** To let a root job pass the modes of all that its user owns: `chmod -R a-w` on the host would no longer protect a tree. To run such jobs as another user would break those that need root on the chip.

**Left** A read-only directory that was there before the job stays shut, so a second `rsync -a` cannot add to it. So does one made without its owner's right to search. An archive does not carry this right: such a change that waits through an upgrade is refused, with status 125.

**Tests** `TestAReadOnlyTreeIsUnpackedByAUserWhoIsNotRoot`, `TestTheCopyOfAReadOnlyFileKeepsItsExtendedAttributes`. None kills a server while a mode is widened.

**Cost** Each change in such a directory costs two calls of `chmod`, and a look at all its names. The host's programs can see the wider mode for an instant.
