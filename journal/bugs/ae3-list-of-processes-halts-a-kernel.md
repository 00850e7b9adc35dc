# ae3: a list of processes halted a kernel as another came back

**How it showed.** A kernel panicked with `interface {} is nil, not *vm.Saving` as two instances woke from a pause of 12 s. The code is that of 0b1bbdee.

**Found by** a model that checked a record of requests against the promises.

**Cause.** A canvass does not ask a kernel that has long been silent until that answers a ping. It then sent the very request that its own kernel was serving, which by then pointed to a task, and through that to the whole kernel.

**Fix.** The own kernel serves a copy.

**Wrong guesses.** The first stack was lost. We searched by reflection for messages that can reach a frame, and read the forwarded requests, the files that move and the new accounting of `--memory`, all in vain. Running only the fault and the stories that had been under way repeated it within eight minutes.

**Test.** `TestAKernelThatComesBackInACanvassGetsAFreshRequest`.

**Cost.** None.
