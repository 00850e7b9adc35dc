# y5: a watch beneath a moved directory was deaf, and `touch` was told as a write

**Found by** a model that tested live folders at 0b1bbdee, as a lead.

**Showed** The host moved a directory to where no job had looked, and watches of what was in it got no more events. The host's `touch` gave `IN_MODIFY` and no `IN_ATTRIB`.

**Cause** Only a directory that was itself watched was traced. A new mtime counted as a write.

**Fix** A directory is traced if anything beneath it is watched, and those are listed again. A name's story says whether Linux has reported a write or a change of attributes.

**Left** A watch of what has left the folder is deaf, unless a job has that open.

**Tests** `TestAWatchIsToldWhatTheHostDoesToNames`.

**Cost** None.
