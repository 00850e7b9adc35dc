# az5: one file with over 64 KiB of attributes' names barred every export

**How it showed.** A job set 300 attributes with long names on a file in `/tmp`. `export` and `upgrade` then ended with 125 and `E2BIG`.

**Found by** a model that tested the operator's tools at 8e51c2cd. 0.2.0 has it too.

**Cause.** `listxattr` gives at most 64 KiB, as on Linux, and an export has no other way to learn the names.

**Fix.** `setxattr` gives `ENOSPC` for a name that would pass that, as ext4 does far sooner.

**Test.** `Guests/rare/the_names_of_extended_attributes_can_always_be_listed`.

**Cost.** A file can have fewer attributes.

**Left.** Such a file on a chip of 0.2.0 still stops its upgrade, which names it and loses nothing. That release has no call that lists them.
