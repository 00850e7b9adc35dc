# bl2: `hosts add` left an instance on a disk that could not hold one

**Found by** a model that tested the latest fixes at e8b4d6ed. It came with the fix of [aw2](aw2-removal-leaves-half-of-the-seats.md).

**Showed** Of three hosts with six kernels, one was replaced by a machine with 200 MiB free. A large host was added, and took only one of its two instances. The command did not end, and the chip stayed a copy short.

**Cause** A host whose instances were all stranded kept one, even if the newcomer had room for all.

**Fix** The controller measures the newcomer as for [bl1](bl1-kept-host-blocks-a-chip-that-has-room.md). If all fit, it takes all. The decree holds the answer, so every host comes to the same layout.

**Test** `TestANewHostTakesAllStrandedInstancesThatFit`.

**Cost** A decree may have one more field, `fits`. Those without it mean what they did.
