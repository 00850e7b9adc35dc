# n113: a symbolic link that was changed during a job was never built

**How it showed.** `ln -sfn v2 config` while a job ran. Every later `make` did nothing.
**Found by** an independent tester.

**Cause.** The link's own time was raised, and `make` goes by its target's.

**Fix.** The sources at and beneath the new target are raised (`store/links.go`), also for a link that is changed between jobs, or by one. A product must not be raised, so if the link was changed during a job and leads to one, or out of the folders, what `make` built in that job is built again.

**Test.** `TestMakeSeesAnEditWhereverItsTargetIs/n113*`.

**Cost.** Whatever else is made from the new target is built once more. A link that is pointed to a product between two jobs is missed, as on Linux.
