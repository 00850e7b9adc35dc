# n131: /proc/PID/fd/N and /proc/PID/exe kept a file's old name

**How it showed.** With no fault. After an open file or a running program was renamed, its link gave the old path, which might by then be another file's. After it was removed there was no " (deleted)".

**Found by** an independent tester.

**Cause.** The name of a file was noted when it was opened, and only its directory's path was worked out anew.

**Fix.** A rename already goes to the inode's home to move its ctime, and now leaves the new name there. `readlink` looks up the name by which the file was opened, and failing that the one from the last rename.
It shows the first that leads to the file, or else marks the last with " (deleted)" (fs/locate.go).

**Test.** `link_to_an_open_file_follows_its_name` and `link_to_a_program_follows_its_name` in guest/tests/opens.c.

**Cost.** Such a `readlink` makes a lookup, and after a rename or removal another and a request. A renamed inode keeps a name, and a process's attributes its program's directory and name.

While a rename had not returned, the link said " (deleted)". That is [n156](n156-renamed-file-is-called-deleted.md).

**Still open.** [test/open/n131](../../test/open/n131-proc-shows-a-wrong-name) shows four corners. The links of FIFOs and of a program that was started through /proc/PID/exe, and /proc/PID/maps, keep the old name.
With several hard links, a link may show another name of the file than Linux would. Beyond the fix above, nothing was tried for them. The first three keep only a path, and no directory in which to look it up.
The last needs an identity for each name of a file, as Linux's dentries are, and a rename here knows only the inode.
By the code, and not seen: after two renames of one file have raced, the link may keep the name that the first gave it.
