# n62: the wrong program ran, if a link led from one of the job's folders to another

**How it showed.** `rookery run --dir job --mount tools:/opt/tools bin/p`, where `job/bin` is a link to `/opt/tools`, ran the host's `./bin/p`.
**Found by** a second tester of the clients, who attacked the fix of [n47](n47-program-behind-a-link.md).

**Cause.** Links were followed as if their own folder were the root.

**Fix.** They are followed through all of the job's folders.

**Test.** `TestAProgramBehindALinkToAMountComesFirst`. **Cost.** None.
