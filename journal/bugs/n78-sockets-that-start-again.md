# n78: a socket could not be dissolved, and a port's home had old news of it

**How it showed.** TCP refused a `connect` to `AF_UNSPEC`, and UDP kept a port that it had not named. A port whose listener had been shut down could not be reused. `SO_REUSEADDR` and `SO_REUSEPORT` did nothing after `bind`.

**Found by** two testers of the core.

**Cause.** The first had not been written. The home heard of a socket only at `bind` and `listen`.

**Fix.** Such a `connect` resets a connection, ends an attempt or stops a listener, and frees a port that was not named. The home hears of the other changes before their calls return.

After that, `getsockname` gives port 0, where Linux's TCP still shows the port that it has freed.

**Test.** `tcp_is_dissolved_and_connects_anew`, `udp_that_is_dissolved_gives_up_a_port_that_it_did_not_name` and `a_port_is_reused_once_its_listener_is_shut`, in guest/tests/socket.c.

**Cost.** A round trip for each of those calls.
