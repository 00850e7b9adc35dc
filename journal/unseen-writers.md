# Writers that cannot be seen on overlayfs

Copy-back destroys an old file only if nothing can still write it. A lease proves that on most file systems. On overlayfs it overlooks a
mapping whose descriptor is closed, so `/proc` was searched. A test in which root maps the file and another user copies back showed the hole:
the late write was lost in all four ways of displacing a file, with no word to the user.

| option | outcome |
|---|---|
| keep every old file whenever some process is hidden | not built: a container can never rule out processes outside it, so every rebuild would litter |
| remove the file and watch for its `IN_DELETE_SELF` | not built: it tells of the writer only when the file has no name left to keep it by |
| move the name to a new folder, link the file back, remove both, and watch for the *folder's* `IN_DELETE_SELF` | chosen |

A mapping holds its name, and a name holds its folder, so the event is late exactly when somebody uses the file. That needs no privilege and no view of
any process (`hostfile/holders.go`). In the tests a file that is not mapped is still removed, and one that is mapped out of sight is kept. Its cost was not measured.

It cannot tell a reader from a writer, so a file that is only open for reading is kept too. And it says nothing of a mapping that was made
through a name which the file has since lost. `/proc` is still searched for those.

## A name that is lost
`/proc` does not show a process outside the container, so a mapping through a lost name still lost its write. No probe was found that reaches the inode under the overlay: leases and
`ETXTBSY` look at the overlay's own, and `IN_DELETE_SELF` comes with the last link, whoever holds another name. So where `/proc` hides anything, no old file is destroyed. What made
that affordable was to keep them in the store, which in a container is nearly always on the same mount. The folder stays clean, and the user hears only if one is really written.
The price is disk until the next `image prune`: at most as much again as the store's own copies of those files.
