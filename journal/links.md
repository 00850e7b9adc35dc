# `link` against the last `unlink`

**The problem.** `link` counted the new name and then made it. If the last old name went in between, a third call could find the file under neither, and the link still succeeded.
Linux's lock on the inode rules that out. The checker's model and that of `TestEveryNameCallAtOnce` both allowed it. Made strict, the second failed on the old code.

**The options.** Only the last was built.
- *Have `unlink` ask the inode before it removes the name.* Every removal of another kernel's file would hold its name for a round trip more, and a lent name could not be removed with no message.
- *Count the link while the old name is held.* That would also hide the count of a link that fails. But a first change to a file of the base claims its name from the inode's side, and the two would wait for each other.
- *Count first, and then go the way of `rename`:* claim the old name, check that it still stands for the file, and make the new one meanwhile. If it does not, take the count back and start again.
  Only `link` pays.

**From a descriptor.** Such a link tries the name that the file was opened by. Failing that, every kernel looks for one, and the link holds that. If there is none it takes its count
back and tries again, until a name turns up or the inode has heard of the last `unlink`. A list of names at the inode would have cost every rename a message.
