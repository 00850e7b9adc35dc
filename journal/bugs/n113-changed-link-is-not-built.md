# n113: a symbolic link that was changed during a job was never built

**How it showed.** `ln -sfn v2 config` while a job ran. Every later `make` did nothing.
**Found by** an independent tester.

**Cause.** The link's own time was raised, and `make` goes by its target's.

**Fix.** The products of jobs are shown as older than the sources at and beneath the new target (`store/links.go`; raising those was [n168](n168-link-raises-a-stale-product.md)), also for a link that is changed between jobs, or by one. If the link was changed during a job and leads to one, or out of the folders, what `make` built in that job is built again.

**Test.** `TestMakeSeesAnEditWhereverItsTargetIs/n113*`.

**Cost.** Other products are built once more.

A product in the chip's own files is built again too if the link was changed during its job: see [n103](n103-stale-product-in-tmp.md), and `TestMakeSeesAnEditBeneathAProductOnTheChip/n113*`.

## Still open
`test/open/n113-changed-link-is-missed` has the first two, and with `LINUX=1` shows which of its stories Linux leaves stale as well.
- As on Linux, a link that is changed between two jobs is missed if it leads to a product, and by a product in the chip's own files, by a `restat` rule, or in a folder that the job which meets the link is not given.
- Any change is missed by a text that no recipe wrote. If that falls after the job was given its folder and before it reads the link, Linux would not miss it. Such a text may be a source, which must not sink beneath what the host has built,
  and to raise the link's target instead was tried, and was [n168](n168-link-raises-a-stale-product.md).
  To sink the texts that are known to be made from some file was tried too. It mends both `by_hand` stories, and leaves stale one that is built now, and on Linux: a job runs `cat link >src`, where the host has built `out: $(wildcard src)` before, and the link is changed.
  `src` has read the old target, just as `out` has in `by_hand`, and so goes beneath the new one, and beneath the host's `out`. No narrower choice tells the two apart.
