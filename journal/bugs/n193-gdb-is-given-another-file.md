# n193: gdb is given the image's file where a mount covers it

**How it showed.** The image had `/opt/bin/tool`, and a new build of it was tried with `--mount new:/opt/bin:ro --gdb 0`. The new one ran, but gdb had the symbols of the old, and printed another variable's value.
For a program in the chip's `/tmp` it got no file at all.

**Found by** an independent tester of the clients.

**Cause.** The client looked for a carried program of the same last name, then in the image, and only then in the job's folders.

**Fix.** It resolves the path as the job does, through links and mounts, and reads from the folder that has it. The carried program is what is in `/host`, or has the name that the user gave if the job has no such file. A first version lacked the latter, and so a report had no names for its pages, which `TestModelledTime` showed.

**Test.** `TestGDBReadsTheProgramThatRuns`.

**Cost.** None.

## A program that is only on the chip
**Fix.** For a file that is in neither the image nor a folder of the host's, the client asks the kernel, which reads it through a mapping that the process has of it (`debug.ReadMapped`).

**Test.** `TestGDBReadsAProgramThatIsOnlyOnTheChip`.

**Cost.** A new request from client to kernel, and a round trip for each part that gdb reads. A library there is found only by its real path, and not through a symbolic link: gdb then says that it has no symbols for it.

**Attack.** An independent attack asked for files of the host's through links, `..`, `/host` and `/proc`, and for odd mappings. It got nothing of the host's. A file that is read through a mapping is filled up with zeros to a whole page.
