# bm2: an open could not catch a file that the host keeps replacing

**How it showed.** On three hosts, `TestAJobReadsBesideAnEditorThatSaves` took minutes in about a third of its cases, and once an `open` gave `ESTALE`, which Linux never would.

**Found by** a model that ran the tests on a crowded host.

**Cause.** The server held and fetched each version, but by then it had lost its name. Its home recalled the opener's grant right behind giving it, found the file unused, and had it released. So the open started again, up to 1,000 times.

**Fix.** An open tells the gateway first. So the gateway now spares a nameless file for as long as it is held, and then has its home look again.

**Wrong guesses.** That the host was only slow, and that the server kept too few descriptors of versions. A log showed that it found every one.

**Test.** That test. Its 24 cases on hosts then took 3.5 to 5 s each. Without the fix, 3 of 10 took from 30 s up, so it fails only on some runs.

**Cost.** One more round trip, if a removed file's last close is slow to reach the gateway.
