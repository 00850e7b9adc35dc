# va10: a detached job's gateway needed the key's file

**How it showed.** With a `--key` that was removed at once, or was `/dev/fd/N`, the job had no network, and nothing said so.

**Found by** a model that tested clients and streams at c3ad71be.

**Cause.** The background process was given only the command's flags, and connected anew.

**Fix.** It gets the key and all known hosts on its stdin, as the background server of folders does.

**Test.** `TestADetachedJobsGatewayNeedsNoKeyFile`.

**Cost.** None.
