# va16: a job with no client read what another reader got too

**How it showed.** The client was killed, and `dd` read the rest of a shared list. The job read it too, with status 0.

**Found by** a model that tested clients and streams at c3ad71be.

**Cause.** With no client a read left out its claim. And a next client that did not find the bytes in the same pipe took them for consumed.

**Fix.** Such a read waits. A client with the same pipe recalls what another program has taken. With another input, a job that reads those bytes ends with 125. See [the design](../a-displaced-client.md), which also says what is left.

**Test.** `TestInputThatALostClientHadSentAheadGoesToOneReader` and `TestAJobKeepsTheInputOfWhichItsClientWasTheSoleReader`. Three tests pinned the old behaviour. `TestAttachGoesOnInTheSamePipe` no longer awaits a read with no client, and `TestAttachGoesOnInTheSameFile` and `TestInputIsNotSkippedAfterAnotherWasJoinedOn` want the same bytes with 125.

**Second fix.** Two cases with a file were still silent: a program that had read no further than the lost client's unanswered call, and `attach` with the file opened anew. The first is ended, and the second if that program had read beside the job. The test is `TestALostClientsFileGoesToOneReader`.

**Cost.** A `pwrite` on the host for each move of a file's offset. One look at `/proc`, in the background, for a job that lasts a quarter of a second after its first read.
