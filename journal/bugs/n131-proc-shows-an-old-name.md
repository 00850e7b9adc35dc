# n131: /proc/PID/fd/N and /proc/PID/exe kept a file's old name

**How it showed.** With no fault. After an open file or a running program was renamed, its link gave the old path, which might by then be another file's. After it was removed there was no " (deleted)".

**Found by** an independent tester.

**Cause.** The name of a file was noted when it was opened, and only its directory's path was worked out anew.

**Fix.** A rename already goes to the inode's home to move its ctime, and now leaves the new name there. `readlink` looks up the name by which the file was opened, and failing that the one from the last rename.
It shows the first that leads to the file, or else marks the last with " (deleted)" (fs/locate.go).

**Test.** `link_to_an_open_file_follows_its_name` and `link_to_a_program_follows_its_name` in guest/tests/opens.c.

**Cost.** Such a `readlink` makes a lookup, and after a rename or removal another and a request. A renamed inode keeps a name, and a process's attributes its program's directory and name.

**Still open.** By the code, and not run: while a rename has not returned, or after two of one file have raced, the link may say " (deleted)". With several hard links, it may show another true name of the file than Linux would.
The links of FIFOs and of a program that was started through /proc/PID/exe, and /proc/PID/maps, keep the old name.
