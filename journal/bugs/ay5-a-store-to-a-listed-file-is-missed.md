# ay5: a store to a file that was never fetched gave a false conflict

**Found by** a model's random stories of calls, held against Linux.

**Showed** The host stored through a mapping to a file that a job had only listed. After its next input the job emptied the file, and a copy was kept as the host's, with status 125.

**Cause** The store moves the times and causes no event, and the server looked again only at files whose bytes the chip had.

**Fix** It also looks at the others that it has seen opened. And it tells of any difference in a file that a job opens, before the open returns.

**Test** `pastStories` in `TestRandomCallsComeOutAsOnLinux`.

**Cost** A `stat` at each poll for each file that the host keeps open in a directory in use.
