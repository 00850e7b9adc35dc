# ob5: `logs` ran ahead of a folder whose background server had been killed

**Showed** `logs` and `logs -f` gave a line that told of bytes which the host lacked, and said nothing.

**Found by** a model that tested the fixes of live folders at 5a7cfa36.

**Cause** A visitor's barrier does not wait for a folder that only a new client can bring back, and the reader took that for success.

**Fix** Such a folder is out of reach if it lacks any change. The reader is told, and `-f` holds the output until the folder is back or the job has ended. A folder that lacks nothing holds up no output.

**Test** `TestLogsDoNotRunAheadOfAKilledBackgroundServer`.

**Cost** `logs -f` of such a job waits for `attach`.
