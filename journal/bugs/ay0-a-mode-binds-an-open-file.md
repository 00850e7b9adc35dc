# ay0: a new mode bound a file that was open already

**Found by** a model's random stories of calls, played by a user who is not root.

**Showed** A job opened and mapped a file, and took away its own right to read it. After a change by the host, its mapping kept the old bytes and `read` failed with `EACCES`.

**Cause** The server opens the file anew to compare it or to fetch it, and Linux checks the mode each time.

**Fix** A file that a guest has open is fetched as its owner, as it was written already. One that cannot be compared is judged by its version.

**Test** `TestAnOpenFileIsUsedWhateverItsModeBecomes`.

**Cost** Such a fetch changes the mode for an instant, which moves the ctime.
