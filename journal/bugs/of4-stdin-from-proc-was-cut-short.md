# of4: a file of /proc/sys on stdin was cut to its first byte

**How it showed.** `bash -c 'read a' </proc/sys/kernel/pid_max` got one digit, with status 0. `wc </proc/kallsyms` and block devices took over 20 s.

**Found by** a model that tested the fix of [va12](va12-proc-and-block-devices-were-read-ahead.md).

**Cause.** Each read of the job's was one of the host's. bash reads a stream by bytes, and such a file ends for any read after the first.

**Fix.** What can seek is read ahead, and the offset goes back over what the job has not read. If another program has moved it, the status is 125.
To follow the job's offset as it goes, as for a file, was rejected by reading: each seek makes `/proc` build the text anew from its start.

**Test.** `TestAJobTakesFromAFileOfProcOnlyWhatItReads`.

**Cost.** `wc </proc/kallsyms` takes 0.5 s again. A program that reads the same description while the job runs begins after what was read ahead, as in 0.4.0, and may so find its end.
