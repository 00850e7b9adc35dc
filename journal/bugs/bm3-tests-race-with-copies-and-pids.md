# bm3: a test raced with second copies, and others killed by old pids

**How it showed.** `TestStatusSaysWhichFileAKernelWaitsFor` twice waited in vain on a crowded host.

**Found by** a model that ran the tests there.

**Cause.** The test removed a file from the stores. If it was a second or two late, the hosts had made second copies, and put the file back. A sleep of three seconds made it fail every time.

**Fix.** It waits for those copies, and removes them too.
By reading, three tests and `rookery check` also signalled pids long after their processes might have ended. A busy host uses each pid again within a minute, so they now hold descriptors of the processes.

**Wrong guess.** That an instance of the killed host handed the file over. Waiting for their end did not help.

**Test.** That test, which then passed 24 of 24 crowded runs.

**Cost.** None.
