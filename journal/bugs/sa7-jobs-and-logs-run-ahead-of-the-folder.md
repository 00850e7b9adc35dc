# sa7: `jobs` and `logs -f` ran ahead of a job's folder

**Showed** `jobs` gave status 0 for a job whose product the host had refused, and `logs -f` gave a line before the host had the file that it told of.

**Found by** a model that tested live folders at c3ad71be.

**Cause** Both read the job's state past the barriers that hold an attached client back.

**Fix** A job is listed as finished once it has settled, with the status that `attach` gives. Until then it is `unsettled`, and running or blocked. An export and `kill --all` treat it as ended, as before. A reader of the log brings the folders up to date before each stretch of output, as a visitor does.

**Test** `TestJobsAndLogsDoNotRunAheadOfTheFolder`.

**Cost** `logs` of a running job with folders takes a round trip to their servers. `logs -f` waits while their host is lost. Without `-f` it waits for up to 5 s, says so, and gives the output, since that is how one finds out what a blocked job was doing.
