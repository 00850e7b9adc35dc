# bu1: a guest was killed for another program's files just as its log became long

**How it showed.** `TestAGuestOutlivesADiskThatAnotherProgramFills` got 137 and "it did not wait" in 4 runs of 63 on crowded cores.

**Found by** a model that repeated the newer tests at 1ab65d8f.

**Cause.** A refusal of a checkpoint asked who was to blame only if the log was long already. If input came slowly, the checkpoint was hopeless before that. Once the log became long, every window until the next refusal, a tenth of a second, told the kernel to shrink.

**Fix.** Every refusal that is hopeless asks.

**Test.** `TestOthersAreBlamedThoughTheLogGetsLongBetweenTwoRefusals`. A pause in the input did not show it; the figures of the last refusals before a kill did.

**Cost.** The walk of the instances' folders begins sooner on a disk that has no room for a checkpoint.
