# n287: a command with `--connect` kept the hosts of a history that was given up

**How it showed.** A chip was put back to a backup while commands ran on a machine that is no host. Hosts had been added since the backup, or were replaced after the restore. `exec` waited for ever though its job had finished,
and the page and `/metrics` of `web` showed running kernels as leaderless for good.

**Found by** a tester.

**Cause.** A roster grows only by a list that begins with its own decrees. A host's command reads the restored file and starts over. One outside has no file, and could learn no decree any more.

**Fix.** It greets a member every three seconds, and every host if that one's decrees have parted ways with its own or none answers. If most members of another history say so, it ends with 125 and says why. The job stays, and `jobs` lists it.
A client goes on for as long as the two histories differ only in their marks, since it finds its way then. `web` does not, since it needs the last mark for its counters ([n199](n199-counters-outlive-a-restore.md)).

**Test.** `TestACommandOutsideLearnsOfARestore` in chip.

**Cost.** One more greeting every three seconds for each client outside. Such a client is ended even if its own kernel could still have been reached.

An attack ran four clients and `web` outside through pauses, a cut, losses of power, swaps of hosts, an old and an emptied folder, and `down`. None was ended. It found [n300](n300-command-revives-a-history.md).
