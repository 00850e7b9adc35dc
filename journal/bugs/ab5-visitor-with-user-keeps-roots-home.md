# ab5: a visitor with `--user` kept root's `HOME`

**Found by** a model that tested clients and connectors at 0b1bbdee.

**How it showed.** `touch ~/x` gave `EACCES`.

**Cause.** The outer job's default was in its environment, and passed for its user's choice.

**Fix.** A job notes that its `HOME` is only the default, and a visitor that names a user does not inherit that.

**Test.** `TestAVisitorWithAUserHasThatUsersHome`.

**Cost.** None.
