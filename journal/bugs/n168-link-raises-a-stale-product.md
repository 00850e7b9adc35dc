# n168: a link that was pointed to a stale product made that pass for up to date

**How it showed.** The host had built `v2/out` from `x.in`, and then edited `x.in`. After `ln -sfn v2 current`, `make` ended with 0 and left `v2/out` stale. The first fix of [n113](n113-changed-link-is-not-built.md) caused it.
**Found by** an independent tester.

**Cause.** All that the link led to was raised above the outputs, unless it was known for a product. A text that the host or a script has made is not, and went past its own source.

**Fix.** Nothing is raised for a link. The products of jobs are lowered beneath what it leads to (`sinkBeneathLinks`).

**Test.** `TestWhatIsMovedForMakeHidesNoEdit/n168*`.

**Cost.** A changed link has more built again, once, and it reaches fewer kinds of product: n113 lists those.
