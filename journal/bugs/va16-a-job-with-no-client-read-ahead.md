# va16: a job with no client read what another reader got too

**How it showed.** The client was killed, and `dd` read the rest of a shared list. The job read it too, with status 0.

**Found by** a model that tested clients and streams at c3ad71be.

**Cause.** With no client a read left out its claim. And a next client that did not find the bytes in the same pipe took them for consumed.

**Fix.** Such a read waits. A client with the same pipe recalls what another program has taken. With another input, a job that reads those bytes ends with 125. See [the design](../a-displaced-client.md), which also says what is left.

**Test.** `TestInputThatALostClientHadSentAheadGoesToOneReader` and `TestAJobKeepsTheInputOfWhichItsClientWasTheSoleReader`. Three tests pinned the old behaviour. `TestAttachGoesOnInTheSamePipe` no longer awaits a read with no client, and `TestAttachGoesOnInTheSameFile` and `TestInputIsNotSkippedAfterAnotherWasJoinedOn` want the same bytes with 125.

**Cost.** One look at `/proc`, in the background, for a job that lasts a quarter of a second after its first read.
