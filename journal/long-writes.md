# Long writes, and the time of a rename

**The problem.** A write went to its file in chunks of 256 KiB, and other writers' chunks came between them. Linux holds the inode's lock throughout.

**The options.** Only the last was built, and none was timed.
- *Reserve an append's range with its first chunk.* A reader would see zeros that are later filled in, and overwrites would still mix.
- *Gather the chunks at the home, and apply them in one step.* A write may be 2 GiB, all of which would be held twice.
- *Let the chunks take the file and give it back* (`fs/long.go`). That adds no message unless the write ends early.

A writer that waits for the file may hold the offset that it shares with the long write. So the first chunk moves the offset past the whole call, and one that ends early moves it back.
If another call has used the offset by then, it stays, and the file has a gap where Linux's would have none.

**A rename moves the file's ctime.** That is free if the file was made on the renaming kernel and no other holds its attributes. Otherwise it is a round trip to the inode, side by side with
that for the file which was replaced. A time kept with the name would be free, but `fstat` and the file's other names would not show it.
