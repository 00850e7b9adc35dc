# of8: on overlayfs, a reader of a hard-linked file missed later writes to the same name

**Showed** A job opened `b`, a link of `a` in the lower layer, for reading, and appended to `b` by another descriptor. The first read only the old bytes.
The same held for the host's writes, and after a `rename` or a `link`.

**Found by** a model that tested the fix of [za6](za6-overlayfs-write-went-to-the-other-link.md), which had caused it.

**Cause** The chip had one inode for all names with one number. Linux has an inode for each name of a lower file, and that inode takes the copy. The chip left its inode with the other names.

**Fix** Two names are one inode on the chip only if they are on Linux. No call tells the layer of one name, but inotify has one watch for each inode, so the server compares the second name that it meets with the first, and marks them `Apart`.
Its descriptor of a held file follows the copy as any other does. When that shows a new id, it sends `CopiedUp` before the listing, and the inode takes the id and the number.

| what lost | why |
|---|---|
| Copy up at every `open` | A reader would change the host's tree |
| Ids that have the name in them | They depend on which name was met first, so the next server would give others |
| Move the descriptors at the parting | They are on any kernel, and the gateway does not know their names |
| The layer from a file handle, or from `FIDEDUPERANGE` | The first needs Linux 6.6 and rights; the second a file that is not empty |

**Test** `TestADescriptorOnOverlayfsFollowsTheNameThatWasOpened` compares ten stories with Linux.

**Cost** Two watches that are added and removed, once for each file of an overlay of which jobs meet two names. Nothing elsewhere.

**A server that meets the second name first** A takeover did not show this, since the new server first lists all that jobs have used. A plain case did: one job has a subdirectory as its folder and meets `a`, and the next has the parent and opens `b`.
The chip joined the names, and had the file held by `a`. Now the server compares that name with the one it knows, and if they are `Apart` has the `open` start again. The chip then gives the name that is reported an inode of its own, unless the file is open. `TestNamesOnOverlayfsAreApartIfAnotherFolderHasMetOne` shows it.

**With no inotify** The server takes a read lock on one far byte by the first name, and looks for it by the second (`tellApartByLock`). For that instant it could fail a host's lock on the whole file, which is loud where the wrong read was silent. `TestADescriptorOnOverlayfsFollowsItsNameWithNoInotify` plays the same ten stories. There a removed name showed one link where Linux keeps two.

**Left** From reading, an `open` cannot start again if a job of another folder has the file open already.
A file that the host copies up while the folder has no server counts as replaced. A mapping follows the copy, where Linux's does not.
