# n237: a job's second client cannot always tell the first one's work from the host's

**How it showed.** A job's files came back, and the chip kept the job, as it does after a kill of the client, a full disk, or `attach | head`. Then `attach` ran.
- The user had meanwhile closed a directory that the job had made, with `chmod 700`. It was opened to 755 again, with no word.
- For a user who is not root, a file of the job's that its owner may not read was taken for a conflict, and came back a second time as `NAME.rookery`. Nothing is lost.

**Found by** a tester of the clients. [n41](n41-hosts-mode-is-overwritten.md) admits the first.

**Cause.** The chip says only that an earlier client has had the files, and not how far that got. A directory that it has made, opened or narrowed has neither the mode that was taken in nor the job's, so any such mode is taken for its doing.
An unreadable file cannot be compared with the job's.

**Fix.** A client gives a directory that it has made the job's mode at once, with all rights for its owner, so its umask lasts only for that moment. The modes that it can leave are then few, and the next client takes only those for its doing.
For that, nothing is put in a directory that a client has failed to make: it would be made later with another mode, and one that is wider than the job's.
Any other mode is the host's: it is kept, and the command says so. A file that its owner may not read is made readable while it is compared, if its mode and size are those of the job's.

**Tests.** `TestASecondClientKeepsTheHostsModeOfADirectory`, `TestNothingGoesIntoADirectoryThatCouldNotBeMade`, `TestTheUmaskOfAKilledClientIsNotTakenForTheHostsMode` and `TestASecondClientKnowsAFileThatItMayNotRead`, in internal/client.

**Cost.** One more call for a new directory whose mode the umask has cut. A client that is killed while it compares an unreadable file leaves that readable by its owner, and the next then keeps both.

**Still open.** A mode of the host's is overwritten if a client could have left it: the job's or the old one with all rights for the owner, the old one as far as the job's allows it, or one of these with another set-gid bit.
So is the mode of an empty directory that the host has made and not touched since, and 700 for an empty one that the job has moved. A host's mode that shuts its owner out is lost if a client is killed while it has that directory open.
test/open/n237-second-client-misjudges-the-first, which is expected to fail, shows the first.
A directory's time cannot tell that a client has finished with it: the time and the mode are set by two calls, and a later client opens it again without moving its time. That takes a record of each mode, which outlasts the client until the chip has forgotten the job.

An independent attack ran some 200 random jobs whose clients were killed or met disk errors, half of them beside changes on the host, and found only what is listed as open.
