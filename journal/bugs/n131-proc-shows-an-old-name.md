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

**Still open** ([test/open/n131](../../test/open/n131-proc-shows-a-wrong-name)). Trails tell names apart by their text. So a name that is given to the same file again, by `link`, is taken for the one that it was opened by. Beyond 16 trails, those of removed names are forgotten first ([n252](n252-renamed-file-loses-its-trail.md)), and then the oldest stands for all that are forgotten.
Either way the path leads, or led, to the right file. To be exact, each open would have to hold its name, as Linux's hold a dentry, and the inode hear of it: a message for each open, where now there is mostly none.
Nor does an open file hold its directory. Once that has ceased to exist, the link falls back on the path that the file was opened by, with " (deleted)".
By the code, and not seen: after two renames of one file have raced, the link may keep the name that the first gave it.

An independent attack held links and `maps` against Linux through renames, exchanges and removals, and found [n252](n252-renamed-file-loses-its-trail.md).
