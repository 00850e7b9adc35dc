# n113: a symbolic link that was changed during a job was never built

**How it showed.** `ln -sfn v2 config` while a job ran. Every later `make` did nothing.
**Found by** an independent tester.

**Cause.** The link's own time was raised, and `make` goes by its target's.

**Fix.** The products of jobs are shown as older than the sources at and beneath the new target (`store/links.go`; raising those was [n168](n168-link-raises-a-stale-product.md)), also for a link that is changed between jobs, or by one. If the link was changed during a job and leads to one, or out of the folders, what `make` built in that job is built again.

**Test.** `TestMakeSeesAnEditWhereverItsTargetIs/n113*`.

**Cost.** Other products are built once more. As on Linux, a link that is pointed to a product between two jobs is missed, and so is any change of a link by a product in the chip's own files, by one that is not compiled and that no recipe wrote, by a `restat` rule, or in a folder that the job which meets the link is not given.
