# ay3: a change came after its file's removal, to a server that did not hold it

**Found by** a model's random stories of calls, held against Linux.

**Showed** A job had a file open. One of an overlapping folder changed it and removed it, and ended with 125 for a lost server, with no fault.

**Cause** The change was written behind, and by then only the first folder's server had a way to the file.

**Fix** A file that another folder holds is flushed before it loses a name.

**Test** `pastStories` in `TestRandomCallsComeOutAsOnLinux`.

**Cost** None where folders do not overlap.
