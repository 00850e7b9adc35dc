# aq4: a store through a mapping that was older than the job was missed

**Found by** a model that tested live folders at 6d5399bb.

**Showed** The job had only listed the file. It kept the old mtime, and its `truncate` was a conflict, with status 125. It is the rest of ay5.

**Cause** The server looked again only at files that it had seen opened, or had fetched.

**Fix** When a listed file gets its own watch, the server asks Linux once whether it has a writer.

**Left** Linux does not tell that of another user's file, nor on overlayfs of a mapping whose descriptor is closed.

**Tests** `pastStories` in `TestRandomCallsComeOutAsOnLinux`.

**Cost** An `open` and a lease for each file of a directory in use, once.
