# ay7: overlapping folders get a file wrong that its owner may not read

**Found by** a model's random stories of calls, held against Linux.

**Showed** A job had mapped a file of mode 0200, and the host appended to it. A job of an overlapping folder kept the old size. Once, a job could open such a file for reading.

**Cause** Not shown. A server gives such a file the mode 0600 for an instant in order to open it, which the other server may take for a change of the host's.

**Failed attempt** To fetch through the folder that holds the file changed nothing.

**Test** It is [open](../../test/open/ay7-unreadable-file-in-two-folders). Until it is fixed, stories with overlapping folders have no such modes.
