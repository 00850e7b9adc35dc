# v3: a job did not see its own output under the file's name

**Found by** a model that tested clients and connectors at 0b1bbdee.

**How it showed.** Under `exec --dir . >log`, `echo error; grep error log` found nothing, appends by the two roads came out of order, and truncating the file gave a conflict.

**Cause.** A write returned once it was in the transcript. Output waited for earlier changes of the folder, and nothing waited for earlier output.

**Fix.** A call whose last name is such a file waits until the client has written the output and the folder has been checked. While it is open by name, each write to the stream does. See [one-file-two-roads.md](../one-file-two-roads.md).

**Test.** `TestAnOutputAndItsNameAreOneFile`, `TestAVisitorFindsTheOutputOfItsJobByName`, `TestStreamsAndTheirNamesStayInOrderWhileHarried`, and `spec/aliases`.

**Cost.** A job with such a stream looks up each last name in a live folder before it uses it. One that uses the file's name waits for a client that is stopped.

**Left.** With no client the output reaches no file. The job goes on, and gets a note if it opens the name.
A truncation by name that races with another process's writes to the stream is still a conflict, with status 125 and both versions kept.
