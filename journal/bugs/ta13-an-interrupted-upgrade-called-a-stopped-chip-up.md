# ta13: an upgrade that was interrupted as it stopped the chip said that it was up

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** "the old chip stands: it is up", of a chip that was down.

**Cause** The interruption ended the old release's `down` half way, and a process that was still there passed for a running chip.

**Fix** That `down` and the new chip's start are not interrupted. A chip that was up is started again whatever processes it has.

**Test** `TestAnUpgradeThatIsInterruptedAsItStopsTheChipLeavesItUp`.

**Cost** Ctrl-C waits for that step.
