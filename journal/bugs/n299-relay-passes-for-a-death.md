# n299: a fault of a client's relay passed for the client's death

**How it showed.** A client reached its kernel through another host. The way to that host was cut for some seconds, or the host was silent or was stopped, and there was no other way.
The attachment expired within seconds, where promise 5 allows two minutes. A job of `exec` went on, and its client took it up again, but one with `--strace` ended with 125. A job of `check` or `bench` was lost.

**Found by** an attack on the fix of [n292](n292-new-line-passes-for-a-death.md).

**Cause.** An instance takes a hang-up for its client's death, and a host shows it none for a connection that has broken. But a relay turned every end into a hang-up, its own too. And a client itself hung up on a relay that was silent.

**Fix.** A relay treats a client's connection as the last host does (`joinClient`), and resets the one to that host unless the client has hung up. A client gives up the line through a silent relay, and leaves it open until the next has got through.

**Test.** `TestClientOutlastsTheFaultsOfItsRelay` and `TestARelayPassesOnAHangUp` in internal/instance.

**Cost.** A client that dies behind a relay that has failed counts as silent for two minutes, as one does whose direct way has broken. The request to a relay now says whether it is a client's.
A tunnel that is not Rookery's, and that hangs up when it ends, still passes for a death.

**Attack.** Clients were killed on four real hosts, with `--state`, `--via`, `--connect` and through a relay, before and after changes of hosts. Each idle one was missed in about 2 s, and ten streams of 2 MB through a relay came whole.
It found one more cost: a client that is killed behind a relay with output unread now counts as silent, as it already did on a direct way ([n309](n309-killed-client-passes-for-a-cut.md)).
