# ai11: a job missed the host's second store to a removed file

**Found by** a model that tested live folders after the fixes of s5 and s21.

**Showed** A job had a file open that the host had mapped and removed. It saw the first store to a page, and never the second.

**Cause** That one moves no time, and doubtful files were read again only by name.

**Fix** One with no name is read again through its descriptor, and the chip fetches it if it differs.

**Left** That is not done for a file of over 1 MiB. Only on tmpfs can such a file be doubtful for long.

**Test** `pastStories` in `TestRandomCallsComeOutAsOnLinux`.

**Cost** A reading of each such file at each poll.
