# n65: another store missed an edit of an input that had so far changed nothing

**How it showed.** A product got a new input, and a job built it again with the same bytes. That input was then given other bytes and an old time, and a make through another store did nothing. It had built before there was a record of reads.
**Found by** a tester of that record.

**Cause.** A file that was written again with the same bytes kept the inputs that it had, and the seal then spared it.

**Fix.** What the later job has read is added to them (`inputsOf`).

**Test.** `TestNoEditIsLostToMake/n65`.

**Cost.** A source that one job has edited and another has touched has the inputs of both, and so is less often known for a source.
