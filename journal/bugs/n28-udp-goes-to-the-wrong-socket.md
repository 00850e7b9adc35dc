# n28: a connected UDP socket swallowed the datagrams of others on its port

**How it showed.** A server bound a second socket to its port and connected it to one client. All other clients' datagrams were then dropped.

**Found by** a tester of the core.

**Cause.** The latest socket of a port got everything, whomever it was connected to.

**Fix.** One that is connected to the sender comes first, and those that are connected to others do not count.

**Test.** `a_connected_socket_takes_only_its_peers_datagrams`, in guest/tests/answers.c.

**Cost.** A datagram to a shared port may visit each of its sockets' kernels.
