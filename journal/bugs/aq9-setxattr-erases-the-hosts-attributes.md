# aq9: a job's `setxattr` erased the host's other attributes

**Found by** a model that tested live folders at 6d5399bb.

**Showed** A job and the host each set 40 attributes of other names on one file, and half of the host's were lost, with status 0. So was one of a file that the job had just made readable.

**Cause** The chip sent its whole set, and the server removed all others.

**Fix** A change names the attributes that it sets or removes. If the file then has others, the chip is told of them.

**Left** A change that is carried in an archive still sets the whole set.

**Tests** `TestAJobSetsOnlyItsOwnExtendedAttributes`.

**Cost** Such a file is fetched again.
