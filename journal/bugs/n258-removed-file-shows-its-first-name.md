# n258: /proc showed the first name of a file that was renamed and removed, after 16 other links had come and gone

**How it showed.** An open file with two names is renamed from `u` to `w`, and `w` is removed. With sixteen other links made and removed, `/proc/PID/fd` said `u (deleted)`.
Linux says `w (deleted)`, and so did Rookery before the trails of [n131](n131-proc-shows-an-old-name.md).

**Found by** an attack on the fix of [n252](n252-renamed-file-loses-its-trail.md).

**Cause.** That fix forgot the trail of any removed name first. But the guess that stands in for it is right only if the name was never renamed.

**Fix.** Those are forgotten first.

**Test.** `link_to_a_file_that_was_renamed_and_removed_outlasts_many_other_names`, in guest/tests/opens.c.

**Cost.** None.

An independent attack compared 800 descriptors with Linux, after random links, renames and removals. 36 showed a wrong name, where 175 did before. Each of those did so before too, and was in a run that also renames the passing links, which is among what is open of n131.
