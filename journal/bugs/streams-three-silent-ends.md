# Three more ways in which a command ended with 0 and said nothing

**Found by** a model that tested clients and connectors at 0b1bbdee, and the second by the model that mended the streams.

**How it showed.** `attach` wrote positioned writes in plain order once the chip had dropped the start of the output. Bytes of a stdin file that had been sent ahead were lost if another program read on meanwhile. A job stayed listed, with its name, if the client lost touch just as it collected it.

**Cause.** Each was a case that the client saw, and passed over.

**Fix.** The first two give 125, and the chip keeps the job in the first. In the third the client tries another link for five seconds, and then says so.

**Test.** `TestAttachDoesNotWriteInOrderWhatBelongsElsewhere`, `TestNoByteOfStdinGoesToTwoReadersInSilence` and `TestAJobIsCollectedThoughItsClientLosesTouchAtTheEnd`.

**Cost.** Up to five seconds more at the end of a command whose chip is silent.

**Since.** The second case went with [the reading ahead](K25-another-reader-of-stdin.md), and its test with it.
