# va5: one seed gave several runs of a program that polls its streams

**Showed** Six outcomes in eight with a poll of `/dev/null`, and five with a poll of stdout.

**Found by** a model that tested the unchanged programs at c3ad71be.

**Cause** Calls that do not wait answered by what the client had sent or credited so far.

**Fix** With a seed an output is always ready and a write waits, an input that has nothing has ended from the start, and the streams have no times. A poll of a pipe on stdin, or a read of an inherited one, is noted.

**Test** `TestASeedHidesThePaceOfTheStreams`.

**Cost** With a seed, a write with `O_NONBLOCK` can wait for the reader.

**Left** A `splice` to an output can still give `EAGAIN`, and a mere poll of an inherited pipe is not noted.
