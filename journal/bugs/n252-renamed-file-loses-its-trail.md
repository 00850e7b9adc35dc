# n252: /proc called a renamed file deleted, after 16 other links had come and gone

**How it showed.** An open file with two names is renamed. Sixteen more links to it are made and removed. `/proc/PID/fd` then showed one of those, with " (deleted)". Before the trails of [n131](n131-proc-shows-an-old-name.md) it showed the new name, as Linux does.

**Found by** an attack on the fix of n131, which had caused it.

**Cause.** An inode forgot its oldest trail, whatever that said, and the next stood in for it.

**Fix.** It forgets those of removed names first. While it has as many as it may, a name that has gone and has no trail counts as removed.

**Test.** `link_to_a_renamed_file_outlasts_many_other_names`, in guest/tests/opens.c.

**Cost.** Such a file can show " (deleted)" during a rename, as it could before the trails. More than 16 renames of a file with several links are still among what is open of n131.

An independent attack compared renames and removals among 14 and 40 other links with Linux, and found [n258](n258-removed-file-shows-its-first-name.md).
Also, a removed link of a file that was renamed while it had one name shows that file's name once its trail is forgotten. It did so before there were trails, and is among what is open of n131.
