# n65: another store missed an edit of an input that had so far changed nothing

**How it showed.** A product got a new input, and a job built it again with the same bytes. That input was then given other bytes and an old time, and a make through another store did nothing. It had built before there was a record of reads.
**Found by** a tester of that record.

**Cause.** A file that was written again with the same bytes kept the inputs that it had, and the seal then spared it. And a file's inputs ended with its last write, though `grep x a b >out` need not write after it has read `b`, and a store through a mapping sets no time.

**Fix.** What the later job has read is added to them (`inputsOf`). And they end only when the file is last closed or unmapped (`fs.Closes`).

**Test.** `TestNoEditIsLostToMake/n65`.

**Cost.** A source that one job has edited and another has touched has the inputs of both, and so is less often known for a source. Each kernel keeps a date for up to 4,096 files that a job has written, and those are sent one round of messages later.
A recipe that reads an input only after it has closed its target, and then leaves that alone, is still not seen to depend on it. Another store then takes an old time on that input as Linux would.
