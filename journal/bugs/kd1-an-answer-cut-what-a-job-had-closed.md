# kd1: a server's answer cut short what a job had written and closed

**How it showed.** A job wrote 100,000 bytes to each of 100 connections, and closed them. The server said `ok` after its first read, and a third to a half of the streams were cut short, with status 0. The fix of [va13 and va14](va13-connections-had-a-window-each.md) caused it.

**Found by** a model that tried the fix of va14.

**Cause.** Bytes for a closed socket reset it, as on Linux. With one window for all connections, more of what had been written was still on the chip. That fix had spared only bytes that had left.

**Fix.** Such an answer is dropped, and credited, for as long as the guest's own bytes are waiting or under way.

**Test.** Two scenes of `TestUplinks`.

**Cost.** A peer can learn later than on Linux that nobody reads.
