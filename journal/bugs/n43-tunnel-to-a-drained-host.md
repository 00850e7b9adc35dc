# n43: through a tunnel to a drained host, `down` succeeded and stopped nothing else

**How it showed.** A client could reach only one host, and had that one drained. `hosts remove` and later jobs never returned, though the host still ran. `down` gave 0, and the members ran on.

**Found by** a tester of many hosts.

**Cause.** Only members were tried as relays.

**Fix.** The host that was first reached is one too.

**Test.** `TestDownGoesThroughAHostThatIsNoMember`.

**Cost.** Once that host has left, only two members are tried as relays beside it.
