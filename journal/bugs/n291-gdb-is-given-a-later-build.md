# n291: gdb was given a build that the job did not run

**How it showed.** A job waited for gdb, with its program in `--dir`. The program was built again on the host, and gdb connected. It had the symbols of the new build, and printed another variable's value. **Found by** a tester of the clients.

**Cause.** For a file in one of the job's folders, the client read what the host had by then.

**Fix.** gdb gets the file as it was taken in, from the store. A report is made once the job's files are back, and still reads the host's.

**Test.** `TestGDBReadsAProgramAsTheJobWasGivenIt`. **Cost.** The store's copy is checked against its hash when gdb first opens it.

**Attack.** A program and its library were replaced or removed on the host while the job waited, in `--dir` and in a mount, and reached through links. gdb printed the job's values each time. It finds no library by a relative `rpath`, as before.
