# ra6: a log that was rotated as the server died lost its later lines

**Showed** The host renamed a job's log as the server was killed. All later lines went to a rescued copy, and the status was 125.

**Found by** a model that tested live folders at c3ad71be.

**Cause** The appends that had waited went by the old path, and the next server had no descriptor.

**Fix** A keeper has a copy of every descriptor that a server holds: [kept-files.md](../kept-files.md).

**Tests** `TestOpenFilesOutlastTheirServers`, `TestAKeeperOfFilesIsReplacedAndLetsGoAtDown`, `spec/opens`.

**Cost** See [kept-files.md](../kept-files.md).
