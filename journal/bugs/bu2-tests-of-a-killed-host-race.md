# bu2: two tests assumed too much of a host that they had killed

**Found by** a model that read the newer tests at 1ab65d8f, and repeated them with random pauses in each process. The product was right in both.

| test | how it showed | cause | fix |
|---|---|---|---|
| `TestAFollowerKnowsWhetherTheChangesAreInTheFolder` | With the supervisor held for half a second, the follower gave no warning in 2 runs of 4 | The folder's server outlives its host for a moment, and delivered the change | The test waits until the host's processes have gone |
| `TestStatusSaysWhichFileAKernelWaitsFor` | Once, `status` said "kernels 0,5 wait for file" | An instance that waited for the file had taken over a kernel of the killed host | Kernel 0 may be named with others |

Two tests of watches went on as soon as they had sent SIGSTOP, and now wait for the stop. That was a wrong guess at a failure: they pass with no stop at all.
