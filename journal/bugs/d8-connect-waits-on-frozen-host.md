# d8: `exec --connect` waited for ever on a frozen host

**How it showed.** A host was stopped while it secured a job's folder. The client never went on to the next.

**Found by** the search for bugs at a93e484.

**Cause.** An errand's answer was awaited with no deadline.

**Fix.** An office writes a blank each second during an errand, unless its disk has hung for a minute. Every caller gives up after 15 s of silence.

**Test.** `TestAnErrandEndsWhenItsHostFreezes`, `TestAnOfficeShowsLifeDuringAnErrand`.

**Cost.** `down` and `fault` now fail after 15 s on a frozen host, where they waited.
