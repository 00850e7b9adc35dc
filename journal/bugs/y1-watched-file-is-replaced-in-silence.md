# y1: under `riscv64` a watched file was replaced in silence

**Found by** a model that tested builds and everyday tools at 0b1bbdee.

**Showed** A guest watched `src/f`, and the host ran `sed -i`, `rm` or `mv` on it. No event came.

**Cause** To hide a first listing, the merge dropped the events of a directory that was not yet listed. In a sparse folder most never are.

**Fix** Only a name that the chip learns for the first time makes no event.

**Tests** `TestAWatchIsToldWhatTheHostDoesToNames`, which plays each story on Linux too, under `run` and `riscv64`.

**Cost** None.
