# pa5: the minimal `echo` replaced the host's

**How it showed.** With no image, `echo -n abc` printed `-n abc`.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** The bare tree was taken for an image.

**Fix.** On a chip with no image, nothing stands in.

**Test.** `TestAStandInSeesTheHostsFiles`, "with no image".

**Cost.** Those five tools run on the host, as the others did.
