# n309: a client that is killed with unread output passes for one that is cut off

**How it showed.** Clients were killed while their jobs wrote without a pause, or after they had been stopped. Many of those that reached their kernel over TCP were not missed within 15 s, where an idle one is after 2 s.
Their jobs count them as slow readers for two minutes, and so wait once they have written 1 MiB. Nothing is lost, and `attach` takes the job at once.

**Found by** an attack on the fix of [n299](n299-relay-passes-for-a-death.md). It is older on a direct way. Through a relay it is a cost of that fix.

**Cause.** Linux resets a connection that is closed with unread bytes. A host takes a reset for a broken network (`joinClient`), since a firewall or a router sends the same.

**Fix.** To take a reset for a death would end the attachments of living clients. So each tunnel has a second connection beside it, on which the client is sent nothing, and which a death therefore closes in good order (instance/liveness.go).
A client that lives writes a byte before it closes that one, so a tunnel that it gives up behind a cut is no death.

**What failed.** At first the second connection was opened in the background once the tunnel was up, on the guess that no client would die so early. On a loaded host a job can start and print before that handshake is over,
and `TestStreamsFromOutside` failed once at a load of 250. In a loop of its steps at a load of 210, 2 of 89 clients were still attached after 20 s, and the others were missed within 2.4 s, so it was not slowness. Both had a tunnel whose second connection had never come up.
Now both are opened side by side, and a tunnel is not used until both are up. Then all of 488 clients were missed within 2.4 s, at a load that fell from 170 to under 120.

**Cost.** One more TLS handshake for each tunnel, and a client waits for the slower of the two.

**Test.** `TestStreamsFromOutside`, and `TestNoTunnelIsUsedWithoutItsLivenessConnection` in internal/replication/instance.
