# d23: a group that is another user's primary one passed for private

**How it showed.** A store of mode 770 was used though another user had its group in /etc/passwd.

**Found by** the search for bugs at a93e484.

**Cause.** Only /etc/group was read, which does not list primary members.

**Fix.** /etc/passwd is read too, and so is every entry of /etc/group with that number.

**Test.** `TestWhoIsAloneInAGroup`.

**Cost.** None. Users that only a directory service knows are still not seen.
