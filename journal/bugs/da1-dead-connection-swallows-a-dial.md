# da1: a dead connection swallowed a later dial

**How it showed.** `TestAClientOutsideIsNotHeldUpByAHostThatIsCutOff` failed once in a full run, with "dial tcp: i/o timeout". With 400 ports to draw from, it did so in 1 run of 8.

**Cause.** `fault cut-link` gives accepted sockets a filter that drops everything, and those outlive their callers. A dial that draws the source port of one is handed to it, and not to the listener.
TCP repeats a SYN only from the same port, so the dial's three seconds pass. A firewall with stale state, or a route that hashes one port onto a dead path, does the same to a real host.

**Options.**
- Let SYN and RST through the filter. That cured 6 tries of 6, but a callee then hears resets across a link that is cut, which makes the fault milder. It also helps no real host.
- Dial again in `chip.Connect`. That leaves every other caller as it was.
- Dial again in the one place where hosts are dialled. Chosen.

**Fix.** `dialTCP` begins another dial every 400 ms while it has no answer, from up to six ports, and takes the first. A refusal ends it at once. With 35 dead ports of 400, all six are dead once in two million dials.

**Test.** `TestADialFromADeadPortIsMadeFromAnother` drops all that comes from the first dial's port. With one port it never ends.

**Cost.** None while a dial is answered within 400 ms.
