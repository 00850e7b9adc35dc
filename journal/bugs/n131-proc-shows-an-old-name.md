# n131: /proc/PID/fd/N and /proc/PID/exe kept a file's old name

**How it showed.** With no fault. After an open file or a running program was renamed, its link gave the old path, which might by then be another file's. After it was removed there was no " (deleted)".

**Found by** an independent tester.

**Cause.** The name of a file was noted when it was opened, and only its directory's path was worked out anew.

**Fix.** A rename already goes to the inode's home to move its ctime, and now leaves the new name there. `readlink` looks up the name by which the file was opened, and failing that the one from the last rename.
It shows the first that leads to the file, or else marks the last with " (deleted)" (fs/locate.go).

**Test.** `link_to_an_open_file_follows_its_name` and `link_to_a_program_follows_its_name` in guest/tests/opens.c.

**Cost.** Such a `readlink` makes a lookup, and after a rename or removal another and a request. A renamed inode keeps a name, and a process's attributes its program's directory and name.

While a rename had not returned, the link said " (deleted)". That is [n156](n156-renamed-file-is-called-deleted.md).

## FIFOs, programs, mappings and hard links
**How it showed.** The links of FIFOs and of a program that was started through /proc/PID/exe, and /proc/PID/maps, kept the old name. With several hard links, a link showed whichever had been renamed last.

**Cause.** The first three kept only a path, and no directory in which to look it up. An inode knew only the result of its last rename.

**Fix.** They keep the directory and the name too, and are brought up to date in the same way. An inode that has had several links keeps a *trail* for each name that is renamed or removed, and is asked for that of the name which the file was opened by.

**Test.** In guest/tests/opens.c: `link_to_a_fifo_follows_its_name`, `link_to_a_program_that_was_started_through_it_follows_its_name`, `links_to_a_file_with_several_names_follow_each_its_own` and `maps_follow_the_name_of_a_file`.

**Cost.** A mapping of a file that can be renamed is about 100 bytes larger in messages and checkpoints, and a read of `maps` looks its path up. A rename and an unlink tell the inode the old name, and it keeps up to 16 trails.

An independent attack held links and `maps` against Linux through renames, exchanges and removals, and found [n252](n252-renamed-file-loses-its-trail.md).

## Names that come back, many names, and directories that are gone
**How it showed.** After `rename(a, b); link(b, a)` a file opened as `a` showed `a`, where Linux shows `b`. Beyond 16 names it showed another link. A file that was renamed, and then removed with its directory, showed its first name.

**Cause.** Trails told names apart by their text alone, an inode forgot all but 16, and an open file does not hold its directory.

**A wrong guess.** This page said that to be exact, each open must tell the inode, at a message for each. It need not.

| design | cost of an open | why not, or why |
|---|---|---|
| each open holds its name at the inode, as a dentry | a message | most opens send none today |
| each link has a number, which its directory entry carries | none | exact under races too, but every entry, grant and tree needs the number, and the host's folders have none. Removed names must still be remembered for unknown openers |
| an open notes the date of its walk, and the inode dates each step | one reading of the clock | chosen. Clocks ride on messages, so the dates order an open against every change that it could know of |

**Fix** (fs/trails.go). `readlink` follows the steps after the open's date. An inode keeps its latest 16, and passes older ones to its kernel while the file may be open. A kernel also remembers the `..` of the directories that it has removed.
Of two renames of a file with one name that reach the inode in the wrong order, the earlier is now ignored.

**Test.** In guest/tests/opens.c, all held against Linux: `link_is_not_misled_by_an_old_name_that_is_given_again`, `link_outlasts_the_directories_of_its_file` and `links_follow_hundreds_of_changes_to_the_names_of_one_file`.

**Cost.** A `readlink` whose name still leads to the file asks the inode too, unless its kernel has the file's attributes and they are older than the open.

## Past 4,096 steps
**How it showed.** A kernel remembered 4,096 steps. After 5,000 rounds of `link` and `unlink`, a file that had been renamed showed its first name, as deleted.

| design | |
|---|---|
| keep every step while the file is open | one held file could take all of the chip's memory |
| have every kernel bring its open files, programs and mappings up to date before a step is forgotten | exact, but must also reach those that are on their way in messages. Not built |
| keep every step that can change an answer, count it as memory, and refuse past a share | chosen |

**Fix.** The whole trail stays in the inode while the file is open. Each time that it has doubled, a backward pass drops the steps without which their name comes to the same end, so a lock that is linked and unlinked for ever takes one.
If a kernel's trails pass what its pipes may hold (16 MiB is some 100,000 steps), the file that passes it is cut to 16, and an older descriptor's link fails with `ENOMEM` and gives no wrong name.

**Test.** guest/tests/trails.c, and fs/trails_test.go. None reaches the refusal.

**What remains.** That refusal, which the second design would avoid.
And by the code, not seen: if one hard link is renamed away and made again while an open of it is under way, that open may follow the older one.

## Past 4,096 removed directories
**How it showed.** A kernel remembered only so many. After that, the link of a file that had been removed with its directory failed with `ENOMEM`.

| design | |
|---|---|
| an open file that loses a name holds that directory | exact, but messages for each such `unlink`, and a race with `rmdir` |
| a kernel asks before it forgets | chosen. Nothing waits for it |

**Fix** (fs/former.go). An inode's home notes where an open file has lost a name. Before a kernel forgets directories, it gathers those notes from all kernels, and keeps the directories that they name, and those above.

**Test.** `a_file_in_a_long_removed_directory_has_its_last_name` in guest/tests/trails.c, which no longer takes `ENOMEM` for an answer.

**Cost.** A question to every kernel for each 4,096 directories that one removes.

**What remains.** The refusal, if open files need more than 2,048 directories, or if a kernel is silent while another removes 10,000.
